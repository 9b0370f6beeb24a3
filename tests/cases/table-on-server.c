// table-on-server FILE: sums a table that is mapped shared and read-only, and then prints its first byte for each line of its input.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>

int main(int count, char **words) {
    volatile unsigned char *table = mmap(0, 1 << 20, PROT_READ, MAP_SHARED, open(words[count - 1], O_RDONLY), 0);
    long sum = 0;
    setlinebuf(stdout);
    for (int i = 0; i < 1 << 20; i += 1024) sum += table[i];
    printf("%ld\n", sum);
    while (getchar() == '\n') printf("%c\n", table[0]);
}
