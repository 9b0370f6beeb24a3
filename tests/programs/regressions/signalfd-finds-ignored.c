// Expected to fail.
// Known issue (answer, rare): A signalfd can find an ignored signal that is not blocked.
// An ignored signal that is not blocked is dropped as it is sent.
// $ roam run
#include "../check.h"
#include <sys/signalfd.h>

int main(void) {
    signal(SIGUSR1, SIG_IGN);
    sigset_t set = set_of(SIGUSR1);
    int fd = OK(signalfd(-1, &set, SFD_NONBLOCK)), is_found = 0;
    pid_t sender = pester(SIGUSR1, MS / 10);
    struct signalfd_siginfo info;
    for (long end = now(CLOCK_MONOTONIC) + SECOND; !is_found && now(CLOCK_MONOTONIC) < end;) is_found = read(fd, &info, sizeof info) > 0;
    end_child(sender);
    puts(is_found ? "the signal was found" : "nothing was found");
    return is_found;
}
