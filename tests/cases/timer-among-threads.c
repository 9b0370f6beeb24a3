// Counts the signals of a profiling timer while many threads compute.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 12, PERIOD_US = 10000, PERIODS = 300 };

static atomic_long signals;

static void count(int number) { signals++; }

static void *compute(void *unused) {
    for (volatile long step = 0;; step++) {}
    return NULL;
}

int main(void) {
    alarm(25);
    signal(SIGPROF, count);
    for (int thread = 0; thread < THREADS; thread++)
        if (pthread_create(&(pthread_t){0}, NULL, compute, NULL)) return 2;
    clock_t start = clock();
    setitimer(ITIMER_PROF, &(struct itimerval){{0, PERIOD_US}, {0, PERIOD_US}}, NULL);
    while (clock() - start < PERIODS * PERIOD_US)
        for (volatile int i = 0; i < 300000; i++) {}
    long periods = (clock() - start) / PERIOD_US;
    // Some may still be on their way.
    setitimer(ITIMER_PROF, &(struct itimerval){0}, NULL);
    usleep(300000);
    printf("%ld signals for %ld periods\n", (long)signals, periods);
    return signals < periods * 95 / 100;
}
