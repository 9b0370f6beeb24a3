// A handler that ends a wait with a mask of its own must not run with an ignored signal blocked, however fast that comes.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 50
//
// Waits for a handler in four ways, under a timer whose signal is ignored and fires without pause. The handler looks at its mask.
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

enum { ROUNDS = 16 };

static sigset_t seen, saved;

static void look(int number, siginfo_t *info, void *context) {
    sigprocmask(SIG_BLOCK, NULL, &seen);
    saved = ((ucontext_t *)context)->uc_sigmask;
}

static unsigned long bits(sigset_t set) { return *(unsigned long *)&set; }

static sigset_t only(int number) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, number);
    return set;
}

int main(void) {
    sigset_t usual = only(SIGALRM), waiting = only(SIGUSR1), after;
    int events = epoll_create1(0), wrong = 0;
    timer_t flood;
    sigprocmask(SIG_SETMASK, &usual, NULL);
    if (timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGWINCH}, &flood)) return 2;
    timer_settime(flood, 0, &(struct itimerspec){{0, 1000}, {0, 1000}}, NULL);
    for (int round = 0; round < ROUNDS; round++) {
        // Half of the handlers do ask for that signal to be blocked.
        struct sigaction action = {.sa_sigaction = look, .sa_flags = SA_SIGINFO, .sa_mask = only(round / 4 % 2 ? SIGWINCH : SIGUSR2)};
        sigaction(SIGALRM, &action, NULL);
        ualarm(40000, 0);
        if (round % 4 == 0) sigsuspend(&waiting);
        if (round % 4 == 1) ppoll(NULL, 0, NULL, &waiting);
        if (round % 4 == 2) pselect(0, NULL, NULL, NULL, NULL, &waiting);
        if (round % 4 == 3) epoll_pwait(events, &(struct epoll_event){0}, 1, -1, &waiting);
        sigprocmask(SIG_BLOCK, NULL, &after);
        wrong += bits(seen) != (bits(waiting) | bits(action.sa_mask) | bits(only(SIGALRM))) || bits(saved) != bits(usual) || bits(after) != bits(usual);
    }
    printf("%d of %d handlers had a wrong mask\n", wrong, ROUNDS);
    return wrong != 0;
}
