// As resized-window, for a thread that waits for an io_uring. An ignored signal that another thread took made it fail with EINTR.
//
// $ roam run
//
// Each round has a new child, one thread of which waits for a ring to poll a socket while another ticks. The child gets one SIGWINCH.
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 400 };

static void *tick(void *unused) {
    while (usleep(100) == 0)
        continue;
    return NULL;
}

static int wait_for_ring(int socket) {
    struct io_uring_params layout = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &layout);
    // The queue's one slot already names the first request.
    char *queue = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *request = mmap(NULL, sizeof *request, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    *request = (struct io_uring_sqe){.opcode = IORING_OP_POLL_ADD, .fd = socket, .poll_events = POLLIN};
    *(volatile unsigned *)(queue + layout.sq_off.tail) = 1;
    if (syscall(SYS_io_uring_enter, ring, 1, 0, 0, NULL, 0) != 1) return 2;
    if (pthread_create(&(pthread_t){0}, NULL, tick, NULL) || write(socket, "r", 1) != 1) return 2;
    return syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0) != 0;
}

int main(void) {
    int failed = 0;
    if (close(syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0}))) return puts("NOT RUN: there is no io_uring") < 0;
    for (int round = 0; round < ROUNDS; round++) {
        int ends[2], status;
        char byte;
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
        pid_t child = fork();
        if (child == 0) _exit(wait_for_ring(ends[1]));
        close(ends[1]);
        if (read(ends[0], &byte, 1) != 1) return 2;
        usleep(5000);
        kill(child, SIGWINCH);
        usleep(5000);
        send(ends[0], "x", 1, MSG_NOSIGNAL);
        waitpid(child, &status, 0);
        failed += status != 0;
        close(ends[0]);
    }
    printf("%d of %d waits failed\n", failed, ROUNDS);
    return failed != 0;
}
