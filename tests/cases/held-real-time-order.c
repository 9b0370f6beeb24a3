// Children are born beside busy siblings, and are each queued SIGRTMIN several times, from half a second later. The first call of
// each handles or blocks it. Prints how many died, or got other values than were sent or in another order.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BUSY = 3, CHILDREN = 4, SIGNALS = 8 };

static volatile int taken;

static void take(int number, siginfo_t *info, void *context) {
    if (info->si_value.sival_int != taken++) _exit(1);
    if (taken == SIGNALS) _exit(0);
}

static void child(int blocks) {
    siginfo_t info;
    sigset_t one;
    sigemptyset(&one), sigaddset(&one, SIGRTMIN);
    if (blocks) sigprocmask(SIG_BLOCK, &one, 0);
    else sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = take, .sa_flags = SA_SIGINFO}, 0);
    for (volatile int spin = 0; spin < 5000000; spin++) {}
    for (;;)
        if (blocks && sigwaitinfo(&one, &info) > 0) take(SIGRTMIN, &info, 0);
}

int main(void) {
    int busy[BUSY], children[CHILDREN], wrong = 0, status;
    for (int i = 0; i < BUSY; i++)
        if (!(busy[i] = fork())) for (;;) {}
    sleep(1);
    for (int i = 0; i < CHILDREN; i++)
        if (!(children[i] = fork())) child(i % 2);
    usleep(500000);
    for (int value = 0; value < SIGNALS; usleep(1000 * value++))
        for (int i = 0; i < CHILDREN; i++) sigqueue(children[i], SIGRTMIN, (union sigval){value});
    for (int i = 0; i < CHILDREN; i++) waitpid(children[i], &status, 0), wrong += status != 0;
    for (int i = 0; i < BUSY; i++) kill(busy[i], SIGKILL);
    printf("%d\n", wrong);
}
