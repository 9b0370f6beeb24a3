// A signal goes to the thread that it names, or to the one thread that does not block it.
#include "check.h"

static __thread volatile sig_atomic_t received;
static pthread_barrier_t ready;

static void receive(int signal, siginfo_t *info UNUSED, void *context UNUSED) { received = signal; }

static void *await_signal(void *argument) {
    int wanted = (long)argument;
    sigset_t others = set_of(wanted == SIGUSR1 ? SIGUSR2 : SIGUSR1);
    pthread_barrier_wait(&ready);
    FAILS(sigsuspend(&others), EINTR);
    return (void *)(long)received;
}

static void *spin_until_signal(void *argument UNUSED) {
    change_mask(SIG_UNBLOCK, SIGUSR1);
    pthread_barrier_wait(&ready);
    while (!received) {}
    return (void *)(long)received;
}

int main(void) {
    handle(SIGUSR1, receive, 0);
    handle(SIGUSR2, receive, 0);
    change_mask(SIG_BLOCK, SIGUSR1);
    change_mask(SIG_BLOCK, SIGUSR2);
    EQ(pthread_barrier_init(&ready, NULL, 4), 0);
    pthread_t named = start_thread(await_signal, SIGUSR1), open = start_thread(await_signal, SIGUSR2);
    pthread_t spinner = start_thread(spin_until_signal, 0);
    pthread_barrier_wait(&ready);

    OK(raise(SIGUSR2));
    EQ(pthread_kill(named, SIGUSR1), 0);
    EQ(join(named), SIGUSR1);
    OK(kill(getpid(), SIGUSR2));
    EQ(join(open), SIGUSR2);
    EQ(pthread_kill(spinner, SIGUSR1), 0);
    EQ(join(spinner), SIGUSR1);
    CHECK(received == 0 && is_pending(SIGUSR2));
    return passed();
}
