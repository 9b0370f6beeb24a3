// Forks a child that reads its input, or the file that is named. Once there is a file named "go" it sends that SIGTERM, and prints the signal of which the
// child has died, as told by an io_uring.
#include "ring.h"
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>

// IORING_OP_WAITID, which came with Linux 6.7.
enum { WAIT = 50 };

int main(int argc, char **argv) {
    siginfo_t info = {0};
    pid_t child = fork();
    if (child == 0) return read(argc > 1 ? open(argv[1], O_RDONLY) : 0, &info, 1) != 1 || pause();
    while (access("go", F_OK))
        usleep(50000);
    if (child < 0 || kill(child, SIGTERM)) return 2;
    int ring = ring_with((struct io_uring_sqe){.opcode = WAIT, .len = P_PID, .fd = child, .file_index = WEXITED, .addr2 = (long)&info});
    syscall(SYS_io_uring_enter, ring, 1, 0, 0, NULL, 0);
    syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0);
    return (info.si_pid ? printf("%d\n", info.si_status) : puts("NOT RUN: no io_uring waits for children")) < 0;
}
