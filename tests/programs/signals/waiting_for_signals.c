// Calls that wait under a mask of their own run the handler, then put the old mask back; sigtimedwait takes the signal.
#include "check.h"
#include <sys/epoll.h>

static pid_t send_soon(void) {
    return IN_CHILD(sleep_for(50 * MS), OK(sigqueue(getppid(), SIGUSR1, (union sigval){.sival_int = 7})));
}

#define INTERRUPTED(call) \
    for (int already_pending = 0; already_pending < 2; already_pending++) { \
        handled = 0; \
        pid_t sender = send_soon(); \
        if (already_pending) reap(sender); \
        FAILS(call, EINTR); \
        EQ(handled, 1); \
        CHECK(is_blocked(SIGUSR1) && !is_blocked(SIGTERM) && !is_pending(SIGUSR1)); \
        if (!already_pending) reap(sender); \
    }

int main(void) {
    handle(SIGUSR1, count_signal, SA_RESTART);
    change_mask(SIG_BLOCK, SIGUSR1);
    sigset_t meanwhile = set_of(SIGTERM), wanted = set_of(SIGUSR1);
    struct epoll_event event;
    int epoll = OK(epoll_create1(0));
    INTERRUPTED(sigsuspend(&meanwhile));
    INTERRUPTED(ppoll(NULL, 0, NULL, &meanwhile));
    INTERRUPTED(pselect(0, NULL, NULL, NULL, NULL, &meanwhile));
    INTERRUPTED(epoll_pwait(epoll, &event, 1, -1, &meanwhile));

    handled = 0;
    pid_t sender = send_soon();
    siginfo_t info;
    EQ(sigtimedwait(&wanted, &info, &(struct timespec){60, 0}), SIGUSR1);
    CHECK(info.si_pid == sender && info.si_int == 7 && handled == 0);
    FAILS(sigtimedwait(&wanted, &info, &(struct timespec){0, 0}), EAGAIN);
    reap(sender);
    return passed();
}
