// signals-for-held: forks workers, of which some are held for two seconds. Each then gets SIGUSR1, and after that a byte in a pipe.
// Odd ones inherit their handler, and even ones set it. Each must have handled the signal, from its parent, by the time it has the byte.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 30, BUSY = 6 };
static volatile sig_atomic_t sender;

static void note(int number, siginfo_t *info, void *context) {
    sender = info->si_code == SI_USER ? info->si_pid : -1;
}

static int work(int index, int input) {
    char byte;
    while (index < BUSY && !sender) {
    }
    if (index % 3 == 1)
        poll(&(struct pollfd){input, POLLIN}, 1, -1);
    if (index % 3 == 2)
        fcntl(input, F_SETFL, O_NONBLOCK);
    while (read(input, &byte, 1) != 1)
        if (errno != EAGAIN)
            return 2;
    return sender != getppid();
}

int main(void) {
    struct sigaction handled = {.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART}, fatal = {.sa_handler = SIG_DFL};
    int pids[WORKERS], pipes[WORKERS][2], status, good = 0;
    for (int index = 0; index < WORKERS; index++) {
        sigaction(SIGUSR1, index % 2 ? &handled : &fatal, NULL);
        if (pipe(pipes[index]))
            return 2;
        if ((pids[index] = fork()) == 0) {
            sigaction(SIGUSR1, &handled, NULL);
            _exit(work(index, pipes[index][0]));
        }
    }
    sleep(2);
    for (int index = WORKERS - 1; index >= 0; index--)
        if (kill(pids[index], SIGUSR1) || write(pipes[index][1], "x", 1) != 1)
            return 2;
    while (wait(&status) > 0)
        good += status == 0;
    printf("%d of %d workers had their parent's signal before its message\n", good, WORKERS);
    return good != WORKERS;
}
