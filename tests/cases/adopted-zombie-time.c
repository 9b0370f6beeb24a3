// A subreaper that adopts a zombie is told of its CPU time.
#include "compute.h"
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

int main(void) {
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    pid_t child = fork();
    if (child == 0) {
        if (fork() == 0) compute_a_second_and_exit();
        _exit(waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOWAIT));
    }
    struct rusage usage;
    if (waitpid(child, NULL, 0) != child || wait4(-1, NULL, 0, &usage) < 0) return 2;
    double seconds = usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
    printf("for an adopted zombie that had computed for 1 s, wait4 gives %.2f s\n", seconds);
    return seconds < 0.9;
}
