// A process's signal reaches the thread that Linux chooses, with its details, however often that thread stops for the keeper.
// A thread's own signal stays with it.
#include "check.h"

#define ROUNDS 100

static atomic_int taker, code, value;
static atomic_bool is_over;

static void note(int signal UNUSED, siginfo_t *info, void *context UNUSED) {
    code = info->si_errno ? info->si_errno : info->si_code;
    value = info->si_signo == SIGCHLD ? info->si_status : info->si_value.sival_int;
    taker = gettid();
}

// Each of these sleeps stops for the keeper.
static void await(int expected_taker, int expected_code) {
    while (!taker) usleep(1);
    EQ(taker, expected_taker);
    EQ(code, expected_code);
    taker = 0;
}

static void *nap(void *argument UNUSED) {
    while (!is_over) usleep(1);
    return NULL;
}

static void *take_own_signals(void *argument UNUSED) {
    int ends[2];
    OK(pipe(ends)), OK(close(ends[0]));
    for (int round = 0; round < ROUNDS / 5; round++) {
        pid_t child = IN_CHILD(sleep_for(MS), _exit(7));
        await(gettid(), CLD_EXITED);
        EQ(value, 7);
        status_of(child);
        FAILS(write(ends[1], "x", 1), EPIPE);
        await(gettid(), SI_USER);
        EQ(pthread_sigqueue(pthread_self(), SIGUSR1, (union sigval){0}), 0);
        await(gettid(), SI_QUEUE);
    }
    is_over = true;
    return NULL;
}

int main(void) {
    int go[2];
    pid_t self = getpid();
    OK(pipe(go));
    pid_t sender = IN_CHILD(for (int round = 0; round < ROUNDS; round++) {
        expect(go[0], "x");
        sleep_for(round % 10 * 20000);
        OK(round % 2 ? sigqueue(self, SIGRTMIN, (union sigval){.sival_int = round}) : kill(self, SIGUSR1));
    });
    // A thread that is still in its handler would otherwise block the next signal.
    int signals[] = {SIGUSR1, SIGRTMIN, SIGPIPE};
    for (int i = 0; i < COUNT(signals); i++) handle(signals[i], note, SA_NODEFER | SA_RESTART);
    pthread_t other = start_thread(nap, 0);
    sleep_for(10 * MS);
    for (int round = 0; round < ROUNDS; round++) {
        put(go[1], "x");
        await(self, round % 2 ? SI_QUEUE : SI_USER);
        if (round % 2) EQ(value, round);
    }
    reap(sender);
    // A handler does not hear of a child that ended before it was set.
    for (int round = 0; round < ROUNDS / 2; round++) {
        signal(SIGCHLD, SIG_DFL);
        pid_t child = IN_CHILD();
        while (OK(waitpid(child, NULL, WNOHANG)) == 0) continue;
        handle(SIGCHLD, note, SA_NODEFER | SA_RESTART);
        usleep(1000);
        EQ(taker, 0);
    }
    pthread_t forker = start_thread(take_own_signals, 0);
    nap(NULL);
    join(forker), join(other);
    return passed();
}
