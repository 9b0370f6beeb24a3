// Has many mappings with a hole. Every 20 ms it fills one and grows the whole mapping. It does the same with a large one for each
// file named turn, which it then removes, and ends after four of those. Another thread keeps counting in the large ones.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, SMALL = 500, TURNS = 4, LARGE_PAGES = 700, GUARD_INSTALL = 102 };
typedef long Page[WORDS];

static Page *small[SMALL], *large[TURNS];

static void require(int is_so, const char *what) {
    if (!is_so) dprintf(STDOUT_FILENO, "%s\n", what), _exit(1);
}

static Page *map(Page *at, long pages, int protection) {
    return mmap(at, pages * PAGE, protection, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
}

// Its second page is the hole, and a page above it is kept for its growth.
static Page *with_hole(long pages) {
    Page *at = map(map(NULL, pages + 2, PROT_NONE) + 1, pages, PROT_READ | PROT_WRITE);
    for (long page = 0; page < pages; page++) {
        for (int word = 2; word < WORDS; word++) at[page][word] = random();
        at[page][0] = (long)at[page];
    }
    map(at + 1, 1, PROT_NONE);
    return at;
}

static void join_and_grow(Page *at, long pages) {
    map(at + 1, 1, PROT_READ | PROT_WRITE)[0][0] = (long)at[1];
    int has_guard = madvise(at[2], PAGE, GUARD_INSTALL) == 0;
    munmap(at[pages], PAGE);
    require(mremap(at, pages * PAGE, (pages + 1) * PAGE, 0) == at, "a joined mapping could not be grown");
    for (long page = 0; page < pages; page++) require(page == 2 || at[page][0] == (long)at[page], "a page has changed");
    int pipes[2];
    require(!pipe(pipes) && (write(pipes[1], at[2], 1) < 0) == has_guard, "a guard region has gone");
    close(pipes[0]), close(pipes[1]);
}

static void *count(void *unused) {
    for (long next = 0;; next++, usleep(100))
        for (int turn = 0; turn < TURNS; turn++) require(((volatile long *)large[turn][3])[1]++ == next, "a count was lost");
    return unused;
}

int main(void) {
    for (int index = 0; index < SMALL; index++) small[index] = with_hole(4);
    for (int turn = 0; turn < TURNS; turn++) large[turn] = with_hole(LARGE_PAGES);
    pthread_t counter;
    pthread_create(&counter, NULL, count, NULL);
    dprintf(creat("pid", 0644), "%d\n", getpid());
    int joined = 0;
    for (int turn = 0; turn < TURNS; turn++) {
        for (; access("turn", F_OK); usleep(20000))
            if (joined < SMALL) join_and_grow(small[joined++], 4);
        join_and_grow(large[turn], LARGE_PAGES);
        unlink("turn");
    }
    printf("%d mappings were joined and grown\n", joined + TURNS);
}
