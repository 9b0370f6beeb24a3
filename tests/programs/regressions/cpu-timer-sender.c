// The signal of a CPU timer comes from the kernel. A program that takes it by `sigwaitinfo` or a signalfd must not find that a process has sent it.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 0
//
// Lets CPU timers run out while their signals are blocked, and looks at the details of each.
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <sys/time.h>
#include <unistd.h>

enum { ROUNDS = 12 };

int main(void) {
    int wrong[2] = {0, 0};
    for (int round = 0; round < ROUNDS; round++) {
        int by_descriptor = round >= ROUNDS / 2, signal = round % 2 ? SIGPROF : SIGVTALRM;
        sigset_t set, pending;
        sigemptyset(&set), sigaddset(&set, signal), sigprocmask(SIG_BLOCK, &set, NULL);
        int descriptor = by_descriptor ? signalfd(-1, &set, 0) : -1;
        setitimer(signal == SIGPROF ? ITIMER_PROF : ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 5000}, NULL);
        while (sigpending(&pending) == 0 && !sigismember(&pending, signal))
            for (volatile int step = 0; step < 5000000; step++) continue;
        siginfo_t info;
        struct signalfd_siginfo record;
        if (by_descriptor) wrong[1] += read(descriptor, &record, sizeof record) < 0 || record.ssi_code != SI_KERNEL || record.ssi_pid || record.ssi_uid;
        else wrong[0] += sigwaitinfo(&set, &info) < 0 || info.si_code != SI_KERNEL || info.si_pid || info.si_uid;
    }
    printf("of %d each, sigwaitinfo gave %d and a signalfd %d from another sender than the kernel\n", ROUNDS / 2, wrong[0], wrong[1]);
    return wrong[0] || wrong[1];
}
