// Two signals that are unblocked together have their handlers nested, so the second runs first. That holds too in a flood
// of an ignored signal, which the kernel always takes before them.
//
// $ roam run --on n1
//
// Raises two signals and unblocks them together, while an ignored one comes every few microseconds. Exits 0 if the handler
// of the higher one ran first every time.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { ROUNDS = 100 };
static volatile int first;

static void note(int number) { first = first ? first : number; }

int main(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
    timer_t timer;
    sigset_t both;
    int wrong = 0;
    sigemptyset(&both), sigaddset(&both, SIGRTMIN), sigaddset(&both, SIGRTMIN + 1);
    signal(SIGRTMIN, note), signal(SIGRTMIN + 1, note), signal(SIGUSR1, SIG_IGN);
    if (timer_create(CLOCK_MONOTONIC, &event, &timer)) return 2;
    if (timer_settime(timer, 0, &(struct itimerspec){{0, 5000}, {0, 5000}}, NULL)) return 2;
    for (int round = 0; round < ROUNDS; round++) {
        sigprocmask(SIG_BLOCK, &both, NULL);
        first = 0;
        raise(SIGRTMIN), raise(SIGRTMIN + 1);
        sigprocmask(SIG_UNBLOCK, &both, NULL);
        wrong += first != SIGRTMIN + 1;
    }
    printf("the handlers ran in the wrong order in %d of %d rounds\n", wrong, ROUNDS);
    return wrong != 0;
}
