// User and system time add up to no more than the CPU clock reads, also after an exec away.
//
// $ roam run --on n1
//
// Works in the kernel and then outside it, so that the share of system time is falling when it execs itself.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define ROUNDS 12
#define SPELL_US 60000

static long cpu_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(int argc, char **argv) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    long parts = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000000 + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
    long start = cpu_us(), round = argc > 1 ? atoi(argv[1]) : 0;
    if (parts > start) return printf("after %ld execs, the parts exceed the clock by %ld µs\n", round, parts - start), 1;
    if (round == ROUNDS) return puts("the parts never exceed the clock"), 0;

    size_t length = 4 << 20;
    char *memory = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    while (cpu_us() < start + SPELL_US) {
        for (size_t at = 0; at < length; at += 4096) memory[at] = 1;
        madvise(memory, length, MADV_DONTNEED);
    }
    while (cpu_us() < start + 3 * SPELL_US)
        for (volatile int i = 0; i < 100000; i++) continue;
    char next[24];
    snprintf(next, sizeof next, "%ld", round + 1);
    return execl(argv[0], argv[0], next, NULL);
}
