// Reserves 1,200 MB. Once the file `go` exists it says so, computes for a second without a call, and fills them with huge pages.
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 1200 << 20, PAGE = 4096 };

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(void) {
    volatile char *memory = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise((void *)memory, BYTES, MADV_HUGEPAGE);
    while (access("go", F_OK) != 0) usleep(20000);
    dprintf(STDOUT_FILENO, "ready\n");
    for (double end = seconds() + 1; seconds() < end;) continue;
    for (size_t at = 0; at < BYTES; at += PAGE) memory[at] = 1;
    return 0;
}
