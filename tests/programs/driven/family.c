// `family MB` fills a table, and forks a child at each line of input. At the input's end each child checks its memory.
#include "check.h"

// Whatever was done to save sending the table must not show in it.
static void check(char *table, size_t size, long seed) {
    struct rusage children;
    OK(getrusage(RUSAGE_CHILDREN, &children));
    CHECK(is_zero(&children, sizeof children));
    EQ(*(long *)table, seed);
    EQ(is_zero(table + PAGE, PAGE), seed % 2);
    CHECK(is_filled(table + 2 * PAGE, size - 2 * PAGE, 1));

    OK(madvise(table + size / 2, PAGE, MADV_DONTNEED));
    CHECK(is_zero(table + size / 2, PAGE));
    OK(munmap(table + size / 2, size / 2));
    table = OK(mremap(table, size / 2, 2 * size, MREMAP_MAYMOVE));
    CHECK(is_filled(table + 2 * PAGE, size / 2 - 2 * PAGE, 1) && is_zero(table + size / 2, size));
}

int main(int argc, char **argv) {
    EQ(argc, 2);
    size_t size = atol(argv[1]) * MB;
    char *table = map_anonymous(size), line[80];
    fill(table + 2 * PAGE, size - 2 * PAGE, 1);
    int over[2], status;
    OK(pipe(over));
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (long seed = 0; fgets(line, sizeof line, stdin); seed++) {
        // Once the earlier children have left, nothing but a snapshot keeps this from being written in place.
        *(long *)table = seed;
        if (seed % 2) OK(madvise(table + PAGE, PAGE, MADV_DONTNEED));
        else table[PAGE] = 1;
        IN_CHILD({
            OK(close(over[1]));
            dprintf(STDOUT_FILENO, "ready %d\n", getpid());
            EQ(read(over[0], line, 1), 0);
            check(table, size, seed);
        });
    }
    OK(close(over[1]));
    while (wait(&status) > 0) EQ(status, 0);
    FAILS(waitpid(-1, NULL, __WALL), ECHILD);
    return passed();
}
