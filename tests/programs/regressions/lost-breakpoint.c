// An int3 instruction always raises SIGTRAP; Lisp systems report errors by it, and assertion macros stop by it. Away, if the
// runner stops the thread for another signal or a move just as it has executed one, the trap is dropped and the program runs on.
//
// $ roam run --on n1
//
// Each int3 instruction runs the handler for SIGTRAP once, also while a timer is ticking.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>

static volatile long handled;
static volatile int is_over;
static time_t end;

static void tick_every(long microseconds) {
    setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL);
}

static void on_trap(int signal) { handled++; }

static void on_tick(int signal) {
    if (time(NULL) < end) return;
    tick_every(0);
    is_over = 1;
}

int main(void) {
    signal(SIGTRAP, on_trap);
    signal(SIGALRM, on_tick);
    long made = 0;
    for (long period = 100; period <= 1000 && made == handled; period += 100) {
        end = time(NULL) + 2, is_over = 0;
        tick_every(period);
        for (; !is_over; made++) __asm__ volatile("int3" ::: "memory");
    }
    printf("%ld of %ld breakpoints ran no handler\n", made - handled, made);
    return made != handled;
}
