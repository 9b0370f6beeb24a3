// For each signal that is named, makes a child with that exit signal, whose second thread outlives its first.
// Prints how many of those children it has both reaped and been told of.
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static char stacks[2][65536];

static int linger(void *unused) {
    usleep(100000);
    _exit(0);
}

static int child(void *unused) {
    int flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SYSVSEM | CLONE_SIGHAND | CLONE_THREAD;
    return clone(linger, stacks[1] + sizeof stacks[1], flags, NULL) < 0;
}

int main(int argc, char **argv) {
    int count = 0;
    for (int index = 1; index < argc; index++) {
        int signal = atoi(argv[index]), status;
        sigset_t set;
        sigemptyset(&set);
        if (signal) sigaddset(&set, signal);
        sigprocmask(SIG_BLOCK, &set, NULL);
        pid_t pid = clone(child, stacks[0] + sizeof stacks[0], signal, NULL);
        count += waitpid(pid, &status, __WALL) == pid && status == 0 && (!signal || sigwaitinfo(&set, NULL) == signal);
    }
    printf("%d\n", count);
    return 0;
}
