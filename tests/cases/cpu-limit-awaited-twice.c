/* Computes for 3.6 s under a soft limit of 1 s, and takes its SIGXCPUs by sigtimedwait. After 0.6 s it makes a call that keeps it at home. */
#include <signal.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <time.h>

#include "after-move.h"

static sigset_t wanted;
static int warnings;

static void compute_until(double seconds) {
    while (clock() < seconds * CLOCKS_PER_SEC) {
        for (volatile int turn = 0; turn < 5000000; turn++) {}
        warnings += sigtimedwait(&wanted, NULL, &(struct timespec){0}) == SIGXCPU;
    }
}

int main(void) {
    sigaddset(&wanted, SIGXCPU);
    if (sigprocmask(SIG_BLOCK, &wanted, NULL) || setrlimit(RLIMIT_CPU, &(struct rlimit){1, 60})) return 2;
    await_move();
    compute_until(0.6);
    personality(PER_LINUX);
    compute_until(3.6);
    printf("%s one SIGXCPU for each second\n", warnings > 4 ? "more than" : "at most");
}
