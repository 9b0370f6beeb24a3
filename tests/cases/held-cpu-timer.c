// held-cpu-timer: sets a CPU timer of a millisecond, and computes for a while. Exits 0 if the kernel's signal has come, once.
#include <signal.h>
#include <sys/time.h>
#include <time.h>

static volatile sig_atomic_t signals;

static void note(int number, siginfo_t *info, void *context) {
    signals += info->si_code == SI_KERNEL ? 1 : 100;
}

static void compute_until(clock_t end) {
    while (clock() < end)
        for (volatile int turn = 0; turn < 1000000; turn++) {}
}

int main(void) {
    sigaction(SIGPROF, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, NULL);
    setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
    compute_until(CLOCKS_PER_SEC * 4 / 10);
    // A busy machine gets longer.
    for (int tenths = 5; !signals && tenths <= 30; tenths++) compute_until(CLOCKS_PER_SEC * tenths / 10);
    return signals != 1;
}
