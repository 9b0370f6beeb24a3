// In a job with a subreaper, a wait does not take longer for each zombie that its caller has.
//
// $ roam run --on n1
//
// A subreaper makes many zombies, and then reaps them. That is far less work than making them was.
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ZOMBIES = 600 };

static double seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(void) {
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    double start = seconds();
    for (int made = 0; made < ZOMBIES; made++) {
        pid_t child = fork();
        if (child == 0) _exit(0);
        if (waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT)) return 2;
    }
    double making = seconds() - start;
    while (wait(NULL) > 0) continue;
    double reaping = seconds() - start - making;
    printf("%d zombies were made in %.2f s, and reaped in %.2f s\n", ZOMBIES, making, reaping);
    return reaping > 1 && reaping > making / 3;
}
