// Starts 60 children that compute, and prints the PID of one. That counts its SIGRTMINs, and at SIGUSR1 prints the count and ends.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CHILDREN = 60 };
static volatile sig_atomic_t handled;

static void count(int number) { handled++; }
// Of two pending signals the one with the lower number comes first, so this overtakes those that are still queued.
static void report(int number) { _exit(dprintf(1, "%d\n", handled) < 0); }

int main(void) {
    int start[2];
    pid_t children[CHILDREN];
    if (pipe(start)) return 2;
    signal(SIGRTMIN, count);
    signal(SIGUSR1, report);
    for (int i = 0; i < CHILDREN; i++) {
        if ((children[i] = fork()) < 0) return 2;
        if (children[i] > 0) continue;
        if (read(start[0], children, 1) != 1) return 2;
        for (;;) {}
    }
    if (write(start[1], children, CHILDREN) != CHILDREN) return 2;
    dprintf(1, "%d\n", children[0]);
    wait(NULL);
    for (int i = 1; i < CHILDREN; i++) kill(children[i], SIGKILL);
}
