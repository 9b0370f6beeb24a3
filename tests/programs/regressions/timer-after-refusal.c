// $ roam run --on n1
// The script that captures a process stops its CPU timers. If another of its calls fails, here for a limit that leaves room for the
// stub but not for scratch memory, the timers must run again.
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>

static volatile sig_atomic_t has_fired;

static void on_timer(int signal) { has_fired = signal; }

int main(void) {
    unsigned long pages;
    FILE *statm = fopen("/proc/self/statm", "r");
    if (!statm || fscanf(statm, "%lu", &pages) != 1) return 2;
    signal(SIGPROF, on_timer);
    setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = 400000}, NULL);
    if (setrlimit(RLIMIT_AS, &(struct rlimit){pages * 4096 + (3200 << 10), RLIM_INFINITY})) return 2;
    while (!has_fired && clock() < 5 * CLOCKS_PER_SEC)
        for (volatile int step = 0; step < 10000000; step++) {}
    return !has_fired;
}
