// Protects a page of its data and makes it writable again, as a collector does. Prints the least time for the latter, in µs.
#include <limits.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>

static _Alignas(4096) char page[4096] = {1};

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(void) {
    long least = LONG_MAX;
    for (int round = 0; round < 50; round++) {
        if (mprotect(page, sizeof page, PROT_READ)) return 1;
        long start = now_us();
        if (mprotect(page, sizeof page, PROT_READ | PROT_WRITE)) return 1;
        long taken = now_us() - start;
        if (taken < least) least = taken;
    }
    printf("%ld\n", least);
}
