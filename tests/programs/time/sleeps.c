// Sleeps last as long as asked, deadlines are in home's time, and an interrupted sleep reports what is left.
#include "check.h"

int main(void) {
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_BOOTTIME};
    for (int i = 0; i < COUNT(clocks); i++) {
        long start = now(clocks[i]);
        struct timespec span = timespec_of(60 * MS), deadline = timespec_of(start + 120 * MS);
        EQ(clock_nanosleep(clocks[i], 0, &span, NULL), 0);
        BETWEEN(now(clocks[i]) - start, 60 * MS, 10 * SECOND);
        EQ(clock_nanosleep(clocks[i], TIMER_ABSTIME, &deadline, NULL), 0);
        BETWEEN(now(clocks[i]) - start, 120 * MS, 10 * SECOND);
        move_point();
    }
    // A sleep that runs its course has no time left to report, wherever that was to go.
    struct timespec twice = timespec_of(60 * MS);
    OK(nanosleep(&twice, &twice));
    EQ(ns_of_timespec(twice), 60 * MS);
    OK(nanosleep(&twice, (struct timespec *)PAGE));
    FAILS(nanosleep(&(struct timespec){0, SECOND}, NULL), EINVAL);

    handle(SIGUSR1, count_signal, SA_RESTART);
    pid_t sender = pester(SIGUSR1, 150 * MS);
    // Two signals in a row cannot both come as a sleep begins, so what is left of three must have shrunk.
    struct timespec left = timespec_of(100 * SECOND);
    long start = now(CLOCK_MONOTONIC);
    for (int i = 0; i < 3; i++) FAILS(nanosleep(&left, &left), EINTR);
    long elapsed = now(CLOCK_MONOTONIC) - start;
    BETWEEN(ns_of_timespec(left), 100 * SECOND - elapsed, 100 * SECOND - 20 * MS);
    end_child(sender);
    return passed();
}
