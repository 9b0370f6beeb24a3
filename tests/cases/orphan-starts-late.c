// Kills parents that are making children, and as a subreaper times how long the orphans take to end.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PARENTS = 200 };

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(void) {
    double longest = 0;
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    for (int round = 0; round < PARENTS && longest < 0.95; round++) {
        pid_t parent = fork();
        while (parent == 0) {
            if (fork() == 0) _exit(0);
            wait(NULL);
        }
        usleep(3000 + rand() % 2000);
        kill(parent, SIGKILL);
        waitpid(parent, NULL, 0);
        double start = now();
        while (wait(NULL) > 0)
            continue;
        longest = now() - start > longest ? now() - start : longest;
    }
    printf("the slowest orphan took %.2f s\n", longest);
    return longest >= 0.95;
}
