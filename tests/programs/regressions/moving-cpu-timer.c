// A periodic CPU timer loses no periods in a process that moves more often than the kernel ticks.
//
// $ roam run --shuffle 0
//
// Computes for a fraction of a tick between calls, under a periodic CPU timer, and counts the signals.
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { PERIOD_US = 5000, STEPS = 300 };

static volatile sig_atomic_t signals;

static void count(int signal) { signals++; }

static long used_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(void) {
    // A step in which the process moves takes longer, and that need not count.
    long shortest = LONG_MAX, before = used_us();
    signal(SIGVTALRM, count);
    setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = PERIOD_US, .it_interval.tv_usec = PERIOD_US}, NULL);
    for (int step = 0; step < STEPS; step++) {
        long start = used_us();
        for (unsigned long turn = 0, state = 1; turn < 1000000; turn++) __asm__ volatile("imul %0, %0" : "+r"(state));
        long took = used_us() - start;
        shortest = took < shortest ? took : shortest;
        access("/", F_OK);
    }
    long seen = signals, least = shortest * STEPS / PERIOD_US;
    printf("%ld signals for %ld periods of work, and %ld with all else\n", seen, least, (used_us() - before) / PERIOD_US);
    return seen < least * 0.95;
}
