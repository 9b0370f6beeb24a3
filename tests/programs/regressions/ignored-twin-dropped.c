// Expected to fail.
// Known issue (answer, rare): An ignored signal that is pending both for a thread and for its process is dropped twice by a `sigsuspend` that a handler ends first.
// $ roam run
#include "../check.h"

static void ignore_it(int signal UNUSED) {}

int main(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGURG), sigaddset(&set, SIGUSR2);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    OK(sigaction(SIGUSR2, &(struct sigaction){.sa_handler = ignore_it, .sa_mask = set}, NULL));
    OK(kill(getpid(), SIGUSR2)), OK(kill(getpid(), SIGURG)), OK(raise(SIGURG));
    sigemptyset(&set);
    sigsuspend(&set);
    OK(sigpending(&set));
    if (!sigismember(&set, SIGURG)) return puts("the process's SIGURG is gone"), 1;
    return passed();
}
