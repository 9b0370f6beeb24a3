// A one-shot timer on CPU time fires once. Under roam, one that expires while its process is leaving home fires in the
// deputy, and then again in the body.
//
// $ roam run --shuffle 10
//
// For 25 s, sets a one-shot timer of 1 ms of CPU time, computes until it has fired and some more, and counts the signals.
// The idle threads make each move cost more CPU time, as a large memory would.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t signals;

static void count(int signal) {
    signals++;
}

static void *idle(void *unused) {
    for (;;)
        pause();
}

static double now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void compute(double seconds) {
    for (double end = now(CLOCK_THREAD_CPUTIME_ID) + seconds; now(CLOCK_THREAD_CPUTIME_ID) < end;)
        for (volatile int step = 0; step < 100000; step++)
            continue;
}

int main(void) {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    for (int index = 0; index < 16; index++)
        pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    signal(SIGPROF, count);

    int timers = 0, twice = 0, never = 0;
    for (double end = now(CLOCK_MONOTONIC) + 25; now(CLOCK_MONOTONIC) < end; timers++) {
        signals = 0;
        if (setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = 1000}, NULL))
            return 2;
        for (int tries = 0; !signals && tries < 2000; tries++)
            compute(0.0005);
        compute(0.01);
        twice += signals > 1;
        never += signals == 0;
    }
    printf("of %d one-shot timers, %d fired twice and %d never\n", timers, twice, never);
    return twice || never;
}
