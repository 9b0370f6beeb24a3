// As orphan-cpu-time, but the orphan has ended before its parent. Each parent is told of what those that it has reaped used away, and of no others.
//
// $ roam run --on n1
// $ roam run --shuffle 20
//
// A subreaper that adopts a zombie is told of its CPU time.
#include "compute.h"
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

static double seconds(struct rusage usage) {
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// One of its children is reaped, with no word of its usage, and the other left as a zombie.
static void be_parent(void) {
    for (int flags = WEXITED;; flags |= WNOWAIT) {
        if (fork() == 0) compute_a_second_and_exit();
        if (waitid(P_ALL, 0, &(siginfo_t){0}, flags) || flags & WNOWAIT) _exit(0);
    }
}

int main(void) {
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    pid_t child = fork();
    if (child == 0) be_parent();
    double of[2] = {0};
    struct rusage usage;
    for (pid_t reaped; (reaped = wait4(-1, NULL, 0, &usage)) > 0;) of[reaped == child] = seconds(usage);
    getrusage(RUSAGE_CHILDREN, &usage);
    printf("wait4 gives %.2f s for an adopted zombie and %.2f s for its parent, and all children have %.2f s\n", of[0], of[1], seconds(usage));
    double rest = seconds(usage) - of[0] - of[1];
    return of[0] < 0.9 || of[1] < 0.9 || of[1] > 1.9 || rest < -0.1 || rest > 0.1;
}
