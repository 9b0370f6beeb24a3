// As pidfd-waitpid, for a parent that has a seccomp filter of its own.
//
// $ roam run
//
// A parent with a filter waits for each child's pidfd to be readable, and then reaps that child without blocking.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 200 };

int main(void) {
    struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    int missed = 0;
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return 2;
    for (int round = 0; round < ROUNDS; round++) {
        pid_t child = fork();
        if (child == 0) _exit(usleep(1000));
        struct pollfd ended = {syscall(SYS_pidfd_open, child, 0), POLLIN};
        if (poll(&ended, 1, -1) != 1) return 2;
        if (waitpid(child, NULL, WNOHANG) == 0) missed += waitpid(child, NULL, 0) == child;
        close(ended.fd);
    }
    printf("%d of %d children could not be reaped yet\n", missed, ROUNDS);
    return missed != 0;
}
