// Once a program has cancelled its CPU timer, no signal comes from it: that is how a step is given a limit of CPU time.
// Instead, away from home the signal of a timer that has just expired arrives a round trip later, after the cancelling.
//
// $ roam run --on n1
//
// For 10 s, gives steps of about 8 ms a limit of 4 ms of CPU time, and counts the signals that come outside any step.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>

static volatile sig_atomic_t is_limited, inside, outside;

static void count(int signal) {
    if (is_limited)
        inside++;
    else
        outside++;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void compute(double seconds) {
    for (double end = now() + seconds; now() < end;)
        continue;
}

int main(void) {
    signal(SIGVTALRM, count);
    int steps = 0;
    for (double end = now() + 10; now() < end; steps++) {
        is_limited = 1;
        setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 4000}, NULL);
        compute(0.004 + 0.008 * drand48());
        setitimer(ITIMER_VIRTUAL, &(struct itimerval){0}, NULL);
        is_limited = 0;
        compute(0.002);
    }
    printf("in %d steps, %d signals came before the timer was cancelled, and %d after\n", steps, inside, outside);
    return outside != 0 || inside == 0;
}
