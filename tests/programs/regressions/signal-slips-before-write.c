// Expected to fail.
// Known issue (hang, rare): A guest's handler can run just before a write to a full pipe that natively it would have cut short. The write then goes on waiting.
// A child says that it is done, looks at its handler's flag and writes, and its parent answers by SIGUSR2. An alarm ends a write
// that has slept through that.
// $ roam run --on n1
#include "../check.h"

enum { ROUNDS = 100, TOLERATED = 2 };
static volatile sig_atomic_t told_by;

static void on_signal(int signal) { told_by = signal; }

int main(void) {
    int done[2], full[2], missed = 0, status;
    char byte = 0;
    OK(pipe(done)), OK(pipe(full));
    int room = OK(fcntl(full[1], F_SETPIPE_SZ, PAGE));
    EQ(write(full[1], calloc(room, 1), room), room);
    OK(sigaction(SIGUSR2, &(struct sigaction){.sa_handler = on_signal}, NULL));
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_signal}, NULL));
    // Or the dynamic linker would run between the calls.
    getpgrp();
    for (int round = 0; round < ROUNDS; round++) {
        pid_t child = IN_CHILD({
            alarm(1);
            OK(write(done[1], &byte, 1));
            for (int calls = round % 4; calls > 0; calls--) getpgrp();
            if (!told_by) FAILS(write(full[1], &byte, 1), EINTR);
            _exit(told_by == SIGALRM);
        });
        OK(read(done[0], &byte, 1));
        OK(kill(child, SIGUSR2));
        OK(waitpid(child, &status, 0));
        missed += status != 0;
        BETWEEN(missed, 0, TOLERATED);
    }
}
