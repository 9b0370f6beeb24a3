// Appends to a file until an alarm's handler queues four signals. Exits 0 if the file never grew between their handlers.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { ROUNDS = 12, QUEUED = 4 };
static int file;
static volatile int handled, has_grown;
static volatile off_t size;

static void on_alarm(int number) {
    size = lseek(file, 0, SEEK_END);
    for (int i = 0; i < QUEUED; i++) sigqueue(getpid(), SIGRTMIN, (union sigval){0});
}

static void on_queued(int number) {
    has_grown |= lseek(file, 0, SEEK_END) != size;
    handled++;
}

int main(void) {
    struct sigaction action = {.sa_handler = on_alarm, .sa_flags = SA_RESTART};
    int late = 0;
    sigfillset(&action.sa_mask);
    sigaction(SIGALRM, &action, NULL);
    signal(SIGRTMIN, on_queued);
    file = open("data", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644);
    for (int round = 0; round < ROUNDS; round++) {
        handled = has_grown = 0;
        for (ualarm(20000, 0); handled < QUEUED;) (void)!write(file, "x", 1);
        late += has_grown;
    }
    printf("in %d of %d rounds, a write came before the last handler\n", late, ROUNDS);
    return late != 0;
}
