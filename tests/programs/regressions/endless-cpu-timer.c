// A CPU timer that is set to the longest time there is must not expire at a move.
//
// $ roam run --shuffle 0
//
// Sets both CPU timers to the longest time while an mlockall keeps it at home. After an exec, which ends that, it makes calls.
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

static volatile sig_atomic_t signals;

static void count(int number) { signals++; }

int main(int argc, char **argv) {
    if (argc == 1) {
        mlockall(MCL_FUTURE | MCL_ONFAULT);
        munlockall();
        setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_sec = LONG_MAX}, NULL);
        setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_sec = LONG_MAX}, NULL);
        return execl(argv[0], argv[0], "again", NULL);
    }
    signal(SIGPROF, count);
    signal(SIGVTALRM, count);
    for (int step = 0; step < 30; step++) close(dup(1));
    printf("%d timers expired\n", signals);
    return signals != 0;
}
