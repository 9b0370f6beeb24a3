// A one-shot timer on CPU time fires once at most, and never after it has been cancelled. A running one survives an exec.
#include "check.h"

static void cancel_as_it_expires(int kind) {
    uint64_t seed = kind;
    for (long end = now(CLOCK_MONOTONIC) + SECOND; now(CLOCK_MONOTONIC) < end;) {
        handled = 0;
        OK(setitimer(kind, &(struct itimerval){.it_value = timeval_of(MS)}, NULL));
        for (int steps = next_random(&seed) % 3000000; steps > 0; steps--) __asm__ volatile("");
        struct itimerval left;
        OK(setitimer(kind, &(struct itimerval){0}, &left));
        int has_expired = ns_of_timeval(left.it_value) == 0;
        EQ(handled, has_expired);
        move_point();
        EQ(handled, has_expired);
    }
}

int main(int argc, char **argv) {
    handle(SIGVTALRM, count_signal, SA_RESTART);
    handle(SIGPROF, count_signal, SA_RESTART);
    struct itimerval timer = {.it_interval = timeval_of(7 * SECOND), .it_value = timeval_of(100 * SECOND)};
    if (argc == 1) {
        cancel_as_it_expires(ITIMER_VIRTUAL);
        cancel_as_it_expires(ITIMER_PROF);
        OK(setitimer(ITIMER_VIRTUAL, &timer, NULL));
        OK(execl(argv[0], argv[0], "again", NULL));
    }
    OK(getitimer(ITIMER_VIRTUAL, &timer));
    EQ(ns_of_timeval(timer.it_interval), 7 * SECOND);
    BETWEEN(ns_of_timeval(timer.it_value), 90 * SECOND, 101 * SECOND);
    return passed();
}
