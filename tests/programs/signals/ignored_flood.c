// A timer whose signal is ignored holds nothing up, however fast it is, and leaves no trace in any mask.
#include "check.h"

static void ignore_the_rest(int number, siginfo_t *info UNUSED, void *context UNUSED) {
    signal(number, SIG_IGN);
    handled = 1;
}

int main(void) {
    signal(SIGUSR1, SIG_IGN);
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    struct timespec period = timespec_of(1000), nap = timespec_of(MS);
    sigset_t other = set_of(SIGUSR2);
    OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL));

    compute();
    move_point();
    sleep_for(MS);
    EQ(ppoll(NULL, 0, &nap, &other), 0);
    EQ(pselect(0, NULL, NULL, NULL, &nap, &other), 0);
    CHECK(!is_blocked(SIGUSR1) && !is_pending(SIGUSR1));
    reap(IN_CHILD(CHECK(!is_blocked(SIGUSR1))));

    // It is heard again as soon as it has a handler.
    handle(SIGUSR1, ignore_the_rest, 0);
    while (!handled) compute();
    return passed();
}
