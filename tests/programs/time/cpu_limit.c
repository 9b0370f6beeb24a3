// RLIMIT_CPU counts the time spent on every node together.
#include "check.h"

int main(void) {
    handle(SIGXCPU, count_signal, SA_RESTART);
    OK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 100}));
    while (!handled) {
        burn_cpu(100 * MS);
        move_point();
        BETWEEN(now(CLOCK_PROCESS_CPUTIME_ID), 0, 2 * SECOND);
    }
    BETWEEN(now(CLOCK_PROCESS_CPUTIME_ID), 800 * MS, 2 * SECOND);
    return passed();
}
