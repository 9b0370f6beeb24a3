// Has a ring read the stat of a child that has computed for a second.
#include "compute.h"
#include "ring.h"
#include <fcntl.h>
#include <stdio.h>
#include <sys/wait.h>

int main(void) {
    char text[1024] = "", path[64];
    long user = 0, system = 0;
    pid_t child = fork();
    if (child == 0) compute_a_second_and_exit();
    waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    sprintf(path, "/proc/%d/stat", child);
    int ring = ring_with((struct io_uring_sqe){.opcode = IORING_OP_READ, .fd = open(path, O_RDONLY), .addr = (long)text, .len = sizeof text - 1});
    if (ring < 0) return puts("NOT RUN: there is no io_uring") < 0;
    syscall(SYS_io_uring_enter, ring, 1, 0, 0, NULL, 0);
    syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0);
    sscanf(text, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system);
    printf("for 1 s, the ring reads %.2f s\n", (user + system) / 100.0);
    return user + system < 70;
}
