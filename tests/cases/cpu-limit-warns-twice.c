/* Computes for 3.6 s under a soft limit of 1 s, and counts its SIGXCPUs. After the first 0.25 s it makes a call that keeps it at home. */
#include <signal.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <time.h>

#include "after-move.h"

static volatile sig_atomic_t warnings;

static void count(int signal) { warnings++; }

static void compute_until(double seconds) {
    while (clock() < seconds * CLOCKS_PER_SEC)
        for (volatile int turn = 0; turn < 1000000; turn++) {}
}

int main(void) {
    signal(SIGXCPU, count);
    if (setrlimit(RLIMIT_CPU, &(struct rlimit){1, 60})) return 2;
    await_move();
    compute_until(0.25);
    personality(PER_LINUX);
    compute_until(3.6);
    printf("%s one SIGXCPU for each second\n", warnings > 4 ? "more than" : "at most");
}
