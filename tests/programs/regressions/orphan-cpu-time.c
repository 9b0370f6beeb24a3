// Inside a job CPU time counts wherever it was spent. But a subreaper is not told of what its orphans used away.
//
// $ roam run
// $ roam run --on n1
//
// A subreaper that waits for an orphan is told of its CPU time.
#include "compute.h"
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

static double seconds(struct rusage usage) {
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

int main(void) {
    int ends[2];
    if (prctl(PR_SET_CHILD_SUBREAPER, 1) || pipe(ends)) return 2;
    pid_t child = fork();
    if (child == 0) {
        close(ends[1]);
        if (fork() == 0 && read(ends[0], &child, 1) == 0) compute_a_second_and_exit();
        _exit(0);
    }
    waitpid(child, NULL, 0);
    close(ends[1]);
    struct rusage orphan, all;
    if (wait4(-1, NULL, 0, &orphan) < 0 || getrusage(RUSAGE_CHILDREN, &all)) return 2;
    printf("for an orphan that had computed for 1 s, wait4 gives %.2f s and getrusage %.2f s\n", seconds(orphan), seconds(all));
    return seconds(orphan) < 0.9 || seconds(all) < 0.9 || seconds(all) > 1.5;
}
