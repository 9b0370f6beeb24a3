// Dispositions survive a move, and a signal that a process sends itself is handled before the call returns.
#include "check.h"

static siginfo_t last;
static bool masked_inside;

static void record(int signal, siginfo_t *info, void *context UNUSED) {
    move_point();
    last = *info;
    masked_inside = is_blocked(signal) && is_blocked(SIGHUP);
    handled++;
}

int main(void) {
    struct sigaction action = {.sa_sigaction = record, .sa_flags = SA_SIGINFO, .sa_mask = set_of(SIGHUP)}, now_set;
    // The last four are those that a tracer or a sandbox might want for itself.
    int signals[] = {SIGUSR1, SIGTERM, SIGPWR, SIGRTMAX, SIGTRAP, SIGSYS, SIGSEGV, SIGURG};
    for (int i = 0; i < COUNT(signals); i++) OK(sigaction(signals[i], &action, NULL));
    signal(SIGUSR2, SIG_IGN);
    move_point();

    for (int i = 0; i < COUNT(signals); i++) {
        OK(kill(getpid(), signals[i]));
        EQ(handled, i + 1);
        CHECK(last.si_signo == signals[i] && last.si_code == SI_USER && masked_inside);
        CHECK(last.si_pid == getpid() && last.si_uid == getuid());
        CHECK(!is_blocked(signals[i]) && !is_blocked(SIGHUP));
    }
    OK(raise(SIGUSR1));
    EQ(last.si_code, SI_TKILL);
    OK(raise(SIGUSR2));
    OK(sigaction(SIGUSR1, NULL, &now_set));
    CHECK(now_set.sa_sigaction == record && sigismember(&now_set.sa_mask, SIGHUP));
    FAILS(sigaction(SIGKILL, &action, NULL), EINVAL);

    // From another process, into a loop that makes no call.
    handled = 0;
    pid_t sender = IN_CHILD(OK(kill(getppid(), SIGUSR1)));
    while (!handled) {}
    EQ(last.si_pid, sender);
    reap(sender);
    return passed();
}
