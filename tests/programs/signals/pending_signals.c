// Blocked signals wait through moves, in the thread's queue and the process's, in order and with their siginfo.
#include "check.h"

static void print_signal(int signal, siginfo_t *info, void *context UNUSED) {
    printf("signal %d, code %d, value %d\n", signal, info->si_code, info->si_code == SI_QUEUE ? info->si_int : 0);
    EQ(info->si_pid, getpid());
    handled++;
}

int main(void) {
    sigset_t all, before;
    sigfillset(&all);
    OK(sigprocmask(SIG_SETMASK, &all, &before));
    int signals[] = {SIGUSR1, SIGTRAP, SIGRTMIN, SIGRTMIN + 1};
    struct sigaction action = {.sa_sigaction = print_signal, .sa_flags = SA_SIGINFO, .sa_mask = all};
    for (int i = 0; i < COUNT(signals); i++) OK(sigaction(signals[i], &action, NULL));

    OK(kill(getpid(), SIGUSR1));
    OK(kill(getpid(), SIGUSR1));
    OK(raise(SIGUSR1));
    OK(kill(getpid(), SIGTRAP));
    for (int i = 0; i < 6; i++) OK(sigqueue(getpid(), SIGRTMIN + (i + 1) % 2, (union sigval){.sival_int = i}));
    OK(kill(getpid(), SIGTERM));
    move_point();
    CHECK(is_pending(SIGUSR1) && is_pending(SIGTRAP) && is_pending(SIGTERM) && !is_pending(SIGUSR2));
    reap(IN_CHILD(CHECK(is_blocked(SIGUSR1) && !is_pending(SIGUSR1))));

    signal(SIGTERM, SIG_IGN);
    CHECK(!is_pending(SIGTERM));
    EQ(handled, 0);
    OK(sigprocmask(SIG_SETMASK, &before, NULL));
    EQ(handled, 9);
    return passed();
}
