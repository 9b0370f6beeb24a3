// written-during-return WAY: maps two pages of the file named WAY, writes "own" into the second, and fills 60 MB. Once there is a
// file WAY.changed, it uses the mapping in that way, and prints the start of each page. The way "second" has a further mapping,
// with more written pages than a runner saves.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORDS = 60 << 17, PAGE = 4096, LARGE = 10 << 20 };

int main(int argc, char **argv) {
    char *before = mmap(NULL, 4 * PAGE + LARGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *way = argv[1], news[100];
    char *mapped = mmap(before + PAGE, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, open(way, O_RDONLY), 0);
    volatile unsigned long *words = malloc(WORDS * sizeof *words), word = 1;
    int input = open("input", O_RDONLY);
    if (mapped == MAP_FAILED || !words || input < 0)
        return 2;
    memcpy(mapped + PAGE, "own", 3);
    if (strcmp(way, "second") == 0)
        memset(mmap(before + 4 * PAGE, LARGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, open(way, O_RDONLY), 0), 1, LARGE);
    for (long index = 0; index < WORDS; index++) {
        word ^= word << 13, word ^= word >> 7, word ^= word << 17;
        words[index] = word;
    }
    dprintf(1, "ready ");
    snprintf(news, sizeof news, "%s.changed", way);
    while (access(news, F_OK))
        usleep(20000);
    if (strcmp(way, "readv") == 0 && readv(input, &(struct iovec){mapped + PAGE + 2, 1}, 1) != 1)
        return 1;
    if (strcmp(way, "advice") == 0 && madvise(before, 3 * PAGE, MADV_DONTNEED))
        return 1;
    // Only the last byte of this buffer is in the mapping.
    if (strcmp(way, "random") == 0 && (getrandom(mapped - 99, 100, 0) != 100 || !memcpy(mapped, "n", 1)))
        return 1;
    if (strcmp(way, "fork") == 0 && fork())
        return wait(NULL) < 0;
    return dprintf(1, "%.3s %.3s", mapped, mapped + PAGE) != 7;
}
