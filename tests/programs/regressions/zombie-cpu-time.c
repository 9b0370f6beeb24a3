// Inside a job CPU time counts wherever it was spent. But a child's /proc/PID/stat loses the time away when the child ends.
//
// $ roam run
// $ roam run --on n1
//
// A child that has ended keeps its CPU time in /proc/PID/stat until it is waited for.
#include "compute.h"
#include <stdio.h>
#include <sys/wait.h>

int main(void) {
    pid_t child = fork();
    if (child == 0) compute_a_second_and_exit();
    waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    char path[64];
    long user, system;
    sprintf(path, "/proc/%d/stat", child);
    if (fscanf(fopen(path, "r"), "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system) != 2) return 2;
    double seconds = (double)(user + system) / sysconf(_SC_CLK_TCK);
    printf("the stat of a zombie that had computed for 1 s gives %.2f s\n", seconds);
    return seconds < 0.9 || seconds > 1.5;
}
