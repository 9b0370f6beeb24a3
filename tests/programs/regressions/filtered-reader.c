// As kept-stat-file, for a reader that has a seccomp filter of its own. The keeper can give it none, and has to follow its calls.
//
// $ roam run --on n1
//
// A parent with a filter that allows everything keeps open the stat of a child, which has no filter and has computed for a second.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "compute.h"

int main(void) {
    pid_t child = fork();
    if (child == 0) compute_a_second_and_exit();
    struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return 2;
    char path[64];
    sprintf(path, "/proc/%d/stat", child);
    FILE *file = fopen(path, "r");
    waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    // These use up the keeper's budget for following it.
    for (int turn = 0; turn < 20000; turn++) getppid();
    long user, system;
    if (fscanf(file, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system) != 2) return 2;
    double seconds = (double)(user + system) / sysconf(_SC_CLK_TCK);
    printf("stat gives %.2f s for a child that computed for 1 s\n", seconds);
    return seconds < 0.7 || seconds > 1.5;
}
