// Alarms and POSIX timers keep their IDs, time left, values and overruns, and never fire early.
#include "check.h"

static siginfo_t await(int signal) {
    sigset_t set = set_of(signal);
    siginfo_t info;
    EQ(sigwaitinfo(&set, &info), signal);
    return info;
}

static timer_t create(int value) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = value};
    OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
    return timer;
}

int main(void) {
    change_mask(SIG_BLOCK, SIGRTMIN);
    alarm(1000);
    move_point();
    BETWEEN(alarm(0), 950, 1000);

    handle(SIGALRM, count_signal, 0);
    long start = now(CLOCK_MONOTONIC);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value = timeval_of(80 * MS)}, NULL));
    while (!handled) {}
    BETWEEN(now(CLOCK_MONOTONIC) - start, 80 * MS, 20 * SECOND);

    timer_t deleted = create(0), once = create(1), periodic = create(2);
    OK(timer_delete(deleted));
    long deadline = now(CLOCK_MONOTONIC) + 80 * MS;
    OK(timer_settime(once, TIMER_ABSTIME, &(struct itimerspec){.it_value = timespec_of(deadline)}, NULL));
    siginfo_t info = await(SIGRTMIN);
    BETWEEN(now(CLOCK_MONOTONIC), deadline, deadline + 20 * SECOND);
    CHECK(info.si_code == SI_TIMER && info.si_int == 1);

    OK(timer_settime(periodic, 0, &(struct itimerspec){timespec_of(10 * MS), timespec_of(10 * MS)}, NULL));
    sleep_for(100 * MS);
    move_point();
    info = await(SIGRTMIN);
    CHECK(info.si_int == 2 && info.si_overrun >= 8);
    struct itimerspec setting;
    OK(timer_gettime(periodic, &setting));
    EQ(ns_of_timespec(setting.it_interval), 10 * MS);
    FAILS(timer_gettime(deleted, &setting), EINVAL);
    return passed();
}
