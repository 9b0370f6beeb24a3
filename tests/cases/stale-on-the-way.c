// stale-on-the-way WAY: maps the files WAY.0 and WAY.1 and fills 60 MB. It waits for WAY.0.changed and WAY.1.changed in turn, and
// prints the starts of both mappings. With "populate" it reads the first in by madvise as soon as that has changed.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define WORDS (60 << 17)

static char *map(const char *way, int number) {
    char name[100];
    snprintf(name, sizeof name, "%s.%d", way, number);
    char *mapped = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open(name, O_RDONLY), 0);
    if (mapped == MAP_FAILED || mapped[0] != 'o')
        exit(2);
    return mapped;
}

static void await_change(const char *way, int number) {
    char news[100];
    snprintf(news, sizeof news, "%s.%d.changed", way, number);
    while (access(news, F_OK))
        usleep(20000);
}

int main(int argc, char **argv) {
    char *first = map(argv[1], 0), *second = map(argv[1], 1);
    volatile unsigned long *words = malloc(WORDS * sizeof *words), word = 1;
    for (long index = 0; index < WORDS; index++) {
        word ^= word << 13, word ^= word >> 7, word ^= word << 17;
        words[index] = word;
    }
    dprintf(1, "ready ");
    await_change(argv[1], 0);
    dprintf(1, "told ");
    if (strcmp(argv[1], "populate") == 0 && madvise(first, 4096, MADV_POPULATE_READ))
        dprintf(1, "(%m) ");
    await_change(argv[1], 1);
    dprintf(1, "%.3s ", second);
    dprintf(1, "%.3s", first);
    return 0;
}
