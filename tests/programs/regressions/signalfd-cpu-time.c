// Inside a job CPU time counts wherever it was spent. But a SIGCHLD that is read from a signalfd lacks what the child used away.
//
// $ roam run
// $ roam run --on n1
//
// A SIGCHLD that is read from a signalfd says how much CPU time the child has used.
#include "compute.h"
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>

int main(void) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGCHLD);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    if (fork() == 0) compute_a_second_and_exit();
    struct signalfd_siginfo info;
    if (read(signalfd(-1, &signals, 0), &info, sizeof info) != sizeof info) return 2;
    double seconds = (double)(info.ssi_utime + info.ssi_stime) / sysconf(_SC_CLK_TCK);
    printf("a signalfd gives %.2f s for a child that computed for 1 s\n", seconds);
    return seconds < 0.7 || seconds > 1.5;
}
