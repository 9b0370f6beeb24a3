// A deadline on a CPU clock is in the terms in which the process reads that clock. Its readings include its time away, but home's
// kernel, which keeps the timer, knows nothing of that. So the timer is late by all the time that the process has computed away.
//
// $ roam run
// $ roam run --on n1
//
// Reads its CPU clock, and sets a timer on that clock for half a second after the reading.
#include <signal.h>
#include <stdio.h>
#include <time.h>

static volatile int has_fired;

static void fire(int signal) { has_fired = 1; }

static double used(void) { return (double)clock() / CLOCKS_PER_SEC; }

int main(void) {
    while (used() < 3)
        for (volatile int i = 0; i < 1000000; i++) {}
    timer_t timer;
    signal(SIGALRM, fire);
    double from = used(), deadline = from + 0.5;
    struct itimerspec when = {.it_value = {deadline, (deadline - (long)deadline) * 1e9}};
    if (timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &timer) || timer_settime(timer, TIMER_ABSTIME, &when, NULL)) return 2;
    while (!has_fired) {}
    double took = used() - from;
    printf("a timer for 0.5 s of CPU time from now fired after %.1f s\n", took);
    return took < 0.45 || took > 1;
}
