// A CPU timer expires even if its process never stays anywhere for two of the kernel's ticks.
//
// $ roam run --shuffle 0
//
// Computes for a fraction of a tick between calls, under a timer of 5 ms, and counts the signals.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

enum { SIGNALS = 20, MOST_CALLS = 2000 };

static volatile sig_atomic_t signals, strange;

static void count(int signal, siginfo_t *info, void *context) { signals++, strange += info->si_code != SI_KERNEL; }

int main(void) {
    int calls = 0;
    sigaction(SIGVTALRM, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO}, NULL);
    setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 5000, .it_interval.tv_usec = 5000}, NULL);
    for (; signals < SIGNALS && calls < MOST_CALLS; calls++) {
        for (volatile int step = 0; step < 2000000; step++) continue;
        access("/", F_OK);
    }
    printf("%d signals, %d of them not the kernel's, within %d calls\n", signals, strange, calls);
    return signals < SIGNALS || strange;
}
