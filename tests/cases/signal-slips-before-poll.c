// As rsync ends: a child says that it is done, looks at its handler's flag and polls, and its parent answers by SIGUSR2.
// Natively the signal falls between that look and the call only by the rarest chance.
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 300, TOLERATED = 2, TIMEOUT_MS = 1000 };
static volatile sig_atomic_t is_told;

static void on_signal(int signal) { is_told = signal; }

int main(void) {
    int done[2], missed = 0, round = 0, status;
    char byte = 0;
    if (pipe(done)) return 2;
    signal(SIGUSR2, on_signal);
    for (; round < ROUNDS && missed <= TOLERATED; round++) {
        pid_t child = fork();
        if (child == 0) {
            if (write(done[1], &byte, 1) != 1) _exit(0);
            // The parent has its turn during some of these calls.
            for (int calls = round % 4; calls > 0; calls--) getpgrp();
            while (!is_told)
                if (poll(NULL, 0, TIMEOUT_MS) == 0 && is_told) _exit(1);
            _exit(0);
        }
        if (child < 0 || read(done[0], &byte, 1) != 1) return 2;
        kill(child, SIGUSR2);
        waitpid(child, &status, 0);
        missed += status != 0;
    }
    printf("%d of %d children slept through the signal\n", missed, round);
    return missed > TOLERATED;
}
