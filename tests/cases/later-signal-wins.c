/* Sends a sleeping child a fatal signal, and at once another signal. */
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 30 };

static int overtaken_by(int fatal, int later) {
    int count = 0, status, ends[2];
    for (int round = 0; round < ROUNDS && !pipe(ends); round++) {
        pid_t child = fork();
        if (child < 0) _exit(2);
        close(ends[1]);
        while (!child) pause();
        if (read(ends[0], &status, 1) || close(ends[0])) _exit(2);
        usleep(20000);
        kill(child, fatal);
        kill(child, later);
        waitpid(child, &status, WUNTRACED);
        count += !WIFSIGNALED(status) || WTERMSIG(status) != fatal;
        if (WIFSTOPPED(status) && !kill(child, SIGKILL)) waitpid(child, NULL, 0);
    }
    return count;
}

int main(void) {
    signal(SIGHUP, SIG_DFL);
    int killed = overtaken_by(SIGTERM, SIGKILL), hung_up = overtaken_by(SIGTERM, SIGHUP);
    int stopped = overtaken_by(SIGRTMIN, SIGSTOP);
    printf("of %d each, SIGKILL overtook %d, SIGHUP %d and SIGSTOP %d\n", ROUNDS, killed, hung_up, stopped);
    return killed || hung_up || stopped;
}
