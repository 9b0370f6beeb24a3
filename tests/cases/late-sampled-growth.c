// late-sampled-growth WAY COUNT: so many workers each fill 500 MB of huge pages, which they get in that way. Exits 0 if all end well.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { LEN = 500 << 20 };

static char *map(size_t len, int protection) {
    return mmap(NULL, len, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static char *allocate(const char *way) {
    if (strcmp(way, "brk") == 0)
        return sbrk(LEN);
    if (strcmp(way, "mremap") == 0)
        return mremap(map(4096, PROT_READ | PROT_WRITE), 4096, LEN, MREMAP_MAYMOVE);
    char *memory = map(LEN, strcmp(way, "mprotect") == 0 ? PROT_NONE : PROT_READ | PROT_WRITE);
    return mprotect(memory, LEN, PROT_READ | PROT_WRITE) ? MAP_FAILED : memory;
}

static int work(const char *way) {
    char *memory = allocate(way);
    if (memory == MAP_FAILED)
        return 1;
    madvise((char *)((size_t)memory & ~4095ul), LEN, MADV_HUGEPAGE);
    if (strcmp(way, "read") == 0) {
        // An allocation that is left alone for a while no longer counts.
        usleep(300000);
        if (read(open("/dev/zero", O_RDONLY), memory, LEN) != LEN)
            return 1;
    }
    for (size_t at = 0; at < LEN; at += 4096)
        ((volatile char *)memory)[at] = 1;
    for (volatile long step = 0; step < 100000000; step++) {
    }
    return 0;
}

int main(int argc, char **argv) {
    int failed = 0, status;
    for (int left = argc == 3 ? atoi(argv[2]) : 0; left > 0; left--)
        if (fork() == 0)
            _exit(work(argv[1]));
    while (wait(&status) > 0)
        failed |= status != 0;
    return failed;
}
