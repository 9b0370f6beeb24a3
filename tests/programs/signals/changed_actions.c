// A signal that has come before gets the action that is in force now: after a change by its own thread, by another, or in a child.
#include "check.h"

static volatile sig_atomic_t last, blocked_other;

static void first(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { last = 1, blocked_other = is_blocked(SIGUSR2); }
static void second(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { last = 2, blocked_other = is_blocked(SIGUSR2); }

static void *choose(void *which) {
    struct sigaction action = {.sa_sigaction = (long)which == 1 ? first : second, .sa_flags = SA_SIGINFO};
    if ((long)which == 2) action.sa_mask = set_of(SIGUSR2);
    OK(sigaction(SIGUSR1, &action, NULL));
    return NULL;
}

static void check_handler(int which) {
    for (int i = 0; i < 3; i++) {
        last = 0;
        OK(raise(SIGUSR1));
        if (which) EQ(last, which);
        EQ(blocked_other, last == 2);
        CHECK(last && !is_blocked(SIGUSR1) && !is_blocked(SIGUSR2));
    }
}

static void *keep_changing(void *unused UNUSED) {
    for (long i = 0; i < 30; i++) choose((void *)(1 + i % 2));
    return NULL;
}

static void set_again(int signal, siginfo_t *info, void *context UNUSED) {
    EQ(info->si_code, handled++ == 0 ? SI_TKILL : SI_USER);
    handle(signal, set_again, SA_RESETHAND);
}

// Linux resets such a handler without discarding a second signal, even one that is ignored by default.
static void one_use_only(void) {
    handle(SIGWINCH, set_again, SA_RESETHAND);
    change_mask(SIG_BLOCK, SIGWINCH);
    OK(raise(SIGWINCH));
    OK(kill(getpid(), SIGWINCH));
    change_mask(SIG_UNBLOCK, SIGWINCH);
    EQ(handled, 2);
}

int main(void) {
    one_use_only();
    choose((void *)1), check_handler(1);
    choose((void *)2), check_handler(2);
    choose((void *)1);
    reap(IN_CHILD(check_handler(1), choose((void *)2), check_handler(2)));
    check_handler(1);
    join(start_thread(choose, 2)), check_handler(2);
    pthread_t changer = start_thread(keep_changing, 0);
    for (int i = 0; i < 3; i++) check_handler(0);
    join(changer), check_handler(2);
    return passed();
}
