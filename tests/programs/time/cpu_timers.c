// Timers on CPU time count the work done wherever it was done, and stand still during a sleep.
#include "check.h"

#define SPAN (100 * MS)

static void check_fires_after_span(long start) {
    for (int i = 1; !handled; i++) {
        compute();
        if (i % 5 == 0) move_point();
        BETWEEN(now(CLOCK_PROCESS_CPUTIME_ID) - start, 0, 5 * SECOND);
    }
    // Interval timers are charged in whole ticks, to whoever is running at the tick.
    BETWEEN(now(CLOCK_PROCESS_CPUTIME_ID) - start, SPAN / 2, 5 * SECOND);
    EQ(handled, 1);
    handled = 0;
}

// A move can double only a timer that runs out during it, so that takes many short ones.
static void check_each_fires_once(void) {
    for (long end = now(CLOCK_MONOTONIC) + 2 * SECOND, armed = 1; now(CLOCK_MONOTONIC) < end; armed++) {
        OK(setitimer(ITIMER_PROF, &(struct itimerval){.it_value = timeval_of(MS)}, NULL));
        while (handled < armed) compute();
        compute();
        EQ(handled, armed);
    }
    handled = 0;
}

int main(void) {
    handle(SIGVTALRM, count_signal, SA_RESTART);
    handle(SIGPROF, count_signal, SA_RESTART);
    int kinds[] = {ITIMER_VIRTUAL, ITIMER_PROF};
    for (int i = 0; i < COUNT(kinds); i++) {
        long start = now(CLOCK_PROCESS_CPUTIME_ID);
        OK(setitimer(kinds[i], &(struct itimerval){.it_value = timeval_of(SPAN)}, NULL));
        sleep_for(SPAN + 20 * MS);
        struct itimerval left;
        OK(getitimer(kinds[i], &left));
        BETWEEN(ns_of_timeval(left.it_value), 1, SPAN + 20 * MS);
        check_fires_after_span(start);
    }
    check_each_fires_once();

    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGPROF};
    OK(timer_create(CLOCK_PROCESS_CPUTIME_ID, &event, &timer));
    long start = now(CLOCK_PROCESS_CPUTIME_ID);
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = timespec_of(SPAN)}, NULL));
    check_fires_after_span(start);
    return passed();
}
