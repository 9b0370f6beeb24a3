// A POSIX timer's SIGPROF carries the timer's ID where other signals have their sender. It must keep its details if that is the keeper's PID.
//
// $ roam run
// $ roam run --on n1
//
// Lets timers with every ID up to well beyond its own PID raise SIGPROF, for a handler and for `sigwaitinfo`.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { VALUE = 7, SPARE_PIDS = 100 };

static volatile sig_atomic_t wrong;

static void judge(int signal, siginfo_t *info, void *context) { wrong += info->si_code != SI_TIMER || info->si_value.sival_int != VALUE; }

// Each process numbers its timers from 0.
static int count_wrong(int timers, int by_handler) {
    sigset_t set, none;
    sigemptyset(&none), sigemptyset(&set), sigaddset(&set, SIGPROF), sigprocmask(SIG_BLOCK, &set, NULL);
    sigaction(SIGPROF, &(struct sigaction){.sa_sigaction = judge, .sa_flags = SA_SIGINFO}, NULL);
    while (timers--) {
        timer_t timer;
        siginfo_t info;
        struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGPROF, .sigev_value.sival_int = VALUE};
        if (timer_create(CLOCK_MONOTONIC, &event, &timer)) return 99;
        timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL);
        if (by_handler) sigsuspend(&none);
        else sigwaitinfo(&set, &info), judge(SIGPROF, &info, NULL);
        timer_delete(timer);
    }
    return wrong;
}

int main(void) {
    int timers = getpid() + SPARE_PIDS, status = -1;
    if (!fork()) _exit(count_wrong(timers, 1) != 0);
    int awaited = count_wrong(timers, 0);
    wait(&status);
    printf("of %d timers, sigwaitinfo got wrong details of %d, and a handler of %s\n", timers, awaited, status ? "some" : "none");
    return awaited || status;
}
