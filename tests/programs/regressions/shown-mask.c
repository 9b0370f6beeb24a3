// The signals that /proc shows as blocked or pending are the program's own, also in a job that has never spread.
//
// $ roam run
// $ roam run --on n1
//
// A process with two threads is sent a signal that it ignores. It reads its status, and so does a child that is older than its second thread.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static void *idle(void *unused) {
    for (;;) pause();
}

static int shows_others(pid_t pid) {
    char line[4096];
    unsigned long blocked = 0, pending = 1;
    sprintf(line, "/proc/%d/status", pid);
    for (FILE *status = fopen(line, "r"); fgets(line, sizeof line, status);)
        sscanf(line, "SigBlk: %lx", &blocked), sscanf(line, "ShdPnd: %lx", &pending);
    dprintf(1, "blocked %lx, pending %lx; ", blocked, pending);
    return blocked != 1 << (SIGUSR1 - 1) || pending != 0;
}

int main(void) {
    int ready[2], status;
    char byte;
    sigset_t own;
    sigemptyset(&own), sigaddset(&own, SIGUSR1);
    if (sigprocmask(SIG_SETMASK, &own, NULL) || pipe(ready)) return 2;
    if (fork() == 0) _exit(read(ready[0], &byte, 1) != 1 || shows_others(getppid()));
    if (pthread_create(&(pthread_t){0}, NULL, idle, NULL) || kill(getpid(), SIGWINCH) || write(ready[1], "", 1) != 1) return 2;
    wait(&status);
    return shows_others(getpid()) || status != 0;
}
