// Once a child's pidfd is readable, the child can be reaped. Event loops rely on that, and call waitpid with WNOHANG just
// once. Under roam, even with no move at all, that call often finds nothing.
//
// $ roam run
// $ roam run --on n1
//
// Starts children one after another, polls each one's pidfd, and then reaps it without blocking.
#include <poll.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHILDREN 500

int main(void) {
    int missed = 0;
    for (int round = 0; round < CHILDREN; round++) {
        pid_t child = fork();
        if (child == 0) {
            usleep(1000);
            _exit(0);
        }
        struct pollfd end = {.fd = syscall(SYS_pidfd_open, child, 0), .events = POLLIN};
        if (end.fd < 0 || poll(&end, 1, -1) != 1)
            return 2;
        if (waitpid(child, NULL, WNOHANG) != child) {
            missed++;
            waitpid(child, NULL, 0);
        }
        close(end.fd);
    }
    printf("waitpid missed %d of %d children whose pidfd was readable\n", missed, CHILDREN);
    return missed != 0;
}
