// Each child opens its own pidfd, in a table of descriptors that it shares with the parent. That polls it, and then reaps without blocking.
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 200 };

int main(void) {
    int ends[2], missed = 0;
    if (pipe(ends)) return 2;
    for (int round = 0; round < ROUNDS; round++) {
        struct pollfd ended = {.events = POLLIN};
        pid_t child = syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0);
        if (child == 0) _exit(write(ends[1], &(int){syscall(SYS_pidfd_open, getpid(), 0)}, sizeof(int)) < 0 || usleep(1000));
        if (child < 0 || read(ends[0], &ended.fd, sizeof ended.fd) < 0 || poll(&ended, 1, -1) != 1) return 2;
        if (waitpid(child, NULL, WNOHANG) == 0) missed += waitpid(child, NULL, 0) == child;
        close(ended.fd);
    }
    printf("%d of %d children could not be reaped yet\n", missed, ROUNDS);
    return missed != 0;
}
