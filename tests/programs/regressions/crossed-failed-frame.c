// A signal whose handler finds no room on its stack becomes a SIGSEGV, also if another signal or a move comes just then.
//
// $ roam run --on n1
// $ roam run --shuffle 3
//
// Raises a signal whose handler finds no room, again and again: first alone, and then while a timer ticks whose handler has room.
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/time.h>

enum { STACK_BYTES = 65536, ROUNDS = 600, TICK_US = 3000 };
static volatile int faults;
static void note(int signal) { faults += signal == SIGSEGV; }

int main(void) {
    sigset_t mask;
    void *stack = mmap(NULL, STACK_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = STACK_BYTES}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_ONSTACK}, NULL);
    signal(SIGSEGV, note);
    signal(SIGALRM, note);
    for (int round = 1; round <= ROUNDS; round++) {
        if (round == ROUNDS / 2) setitimer(ITIMER_REAL, &(struct itimerval){{0, TICK_US}, {0, TICK_US}}, NULL);
        raise(SIGUSR1);
        sigprocmask(SIG_SETMASK, NULL, &mask);
        if (faults != round) return printf("%d signals gave %d faults\n", round, faults), 1;
        if (sigismember(&mask, SIGUSR1)) return printf("signal %d was left blocked\n", round), 1;
    }
    printf("each of %d signals gave one fault\n", ROUNDS);
    return 0;
}
