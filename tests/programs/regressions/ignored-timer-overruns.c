// Linux drops the ticks of a timer whose signal is ignored, so `timer_getoverrun` keeps the count of the last one that was taken.
//
// $ roam run
// $ roam run --on n1
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    sigset_t tick;
    timer_t timer;
    sigemptyset(&tick);
    sigaddset(&tick, SIGURG);
    sigprocmask(SIG_BLOCK, &tick, NULL);
    struct timespec period = {.tv_nsec = 5000000};
    if (timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGURG}, &timer) ||
        timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL))
        return 2;
    usleep(500000);
    // The signal that has waited is taken here. No later one is, as SIGURG is ignored by default.
    sigprocmask(SIG_UNBLOCK, &tick, NULL);
    int at_once = timer_getoverrun(timer);
    usleep(50000);
    int later = timer_getoverrun(timer);
    printf("overruns of about 100 periods: %d at once, %d after 50 ms\n", at_once, later);
    return at_once < 90 || later != at_once;
}
