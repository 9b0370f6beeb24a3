// Expected to fail.
// Known issue (answer, plain use): A CPU timer does not count the time that moves take, though the CPU clock does.
// A timer of 200 ms of CPU time has fired before the CPU clock shows 300 ms more.
// $ roam run --shuffle 0
#include "../check.h"

int main(void) {
    handle(SIGPROF, count_signal, SA_RESTART);
    long end = now(CLOCK_PROCESS_CPUTIME_ID) + 300 * MS;
    OK(setitimer(ITIMER_PROF, &(struct itimerval){.it_value = timeval_of(200 * MS)}, NULL));
    while (!handled && now(CLOCK_PROCESS_CPUTIME_ID) < end) move_point();
    if (!handled) return puts("the timer had not fired"), 1;
    return passed();
}
