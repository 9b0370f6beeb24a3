// Says its PID and waits for input. At SIGINT it exits with 7, from a handler that blocks all signals.
// It is small enough to be frozen for a whole move.
#include <signal.h>
#include <stdio.h>
#include <sys/random.h>
#include <unistd.h>

static char ballast[300 << 10];

static void clean_up(int signal) { _exit(7); }

int main(void) {
    struct sigaction action = {.sa_handler = clean_up};
    sigfillset(&action.sa_mask);
    if (getrandom(ballast, sizeof ballast, 0) < 0 || sigaction(SIGINT, &action, NULL)) return 2;
    dprintf(1, "%d\n", getpid());
    return read(0, ballast, 16) < 0;
}
