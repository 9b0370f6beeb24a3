// Maps the file `table` shared and read-only, and prints the sum of its bytes for each line of input.
#include "check.h"

int main(void) {
    int fd = OK(open("table", O_RDONLY));
    long length = OK(lseek(fd, 0, SEEK_END));
    volatile uint8_t *table = OK(mmap(NULL, length, PROT_READ, MAP_SHARED, fd, 0));
    dprintf(1, "ready %d\n", getpid());
    for (char line[8]; fgets(line, sizeof line, stdin);) {
        long sum = 0;
        for (long i = 0; i < length; i++) sum += table[i];
        dprintf(1, "%ld\n", sum);
    }
}
