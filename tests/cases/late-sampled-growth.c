// late-sampled-growth WAY COUNT: so many workers each fill 500 MB of huge pages, which they get in that way. Exits 0 if all end well.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { LEN = 500 << 20, PIECE = 4 << 20 };

static char *map(size_t len, int protection) {
    return mmap(NULL, len, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static char *allocate(const char *way) {
    if (strcmp(way, "brk") == 0)
        return sbrk(LEN);
    if (strcmp(way, "mremap") == 0)
        return mremap(map(4096, PROT_READ | PROT_WRITE), 4096, LEN, MREMAP_MAYMOVE);
    if (strcmp(way, "noreserve") == 0)
        return mmap(NULL, LEN, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (strcmp(way, "pieces") == 0)
        return map(LEN, PROT_NONE);
    char *memory = map(LEN, strcmp(way, "mprotect") == 0 ? PROT_NONE : PROT_READ | PROT_WRITE);
    return mprotect(memory, LEN, PROT_READ | PROT_WRITE) ? MAP_FAILED : memory;
}

static int work(const char *way) {
    char *memory = allocate(way);
    if (memory == MAP_FAILED)
        return 1;
    madvise((char *)((size_t)memory & ~4095ul), LEN, MADV_HUGEPAGE);
    if (strcmp(way, "read") == 0 || strcmp(way, "file") == 0) {
        // An allocation that is left alone for a while no longer counts.
        usleep(300000);
        if (read(open(strcmp(way, "file") == 0 ? "table" : "/dev/zero", O_RDONLY), memory, LEN) != LEN)
            return 1;
    }
    if (strcmp(way, "readv") == 0 || strcmp(way, "late") == 0)
        usleep(300000);
    if (strcmp(way, "readv") == 0 && readv(open("table", O_RDONLY), &(struct iovec){memory, LEN}, 1) != LEN)
        return 1;
    for (size_t at = 0; at < LEN; at += 4096) {
        if (at % PIECE == 0 && strcmp(way, "pieces") == 0 && mprotect(memory + at, PIECE, PROT_READ | PROT_WRITE))
            return 1;
        ((volatile char *)memory)[at] = 1;
    }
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
