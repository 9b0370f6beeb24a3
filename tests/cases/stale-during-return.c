// stale-during-return WAY: maps the file named WAY and fills 60 MB. Once there is a file WAY.changed, it prints the start of the
// mapping in that way: load, write or writev.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#define WORDS (60 << 17)

int main(int argc, char **argv) {
    char *mapped = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open(argv[1], O_RDONLY), 0), news[100];
    volatile unsigned long *words = malloc(WORDS * sizeof *words), word = 1;
    if (mapped == MAP_FAILED || !words || mapped[0] != 'o')
        return 2;
    for (long index = 0; index < WORDS; index++) {
        word ^= word << 13, word ^= word >> 7, word ^= word << 17;
        words[index] = word;
    }
    dprintf(1, "ready ");
    snprintf(news, sizeof news, "%s.changed", argv[1]);
    while (access(news, F_OK))
        usleep(20000);
    if (strcmp(argv[1], "load") == 0)
        return dprintf(1, "%.3s", mapped) != 3;
    if (strcmp(argv[1], "write") == 0)
        return write(1, mapped, 3) != 3;
    return writev(1, &(struct iovec){mapped, 3}, 1) != 3;
}
