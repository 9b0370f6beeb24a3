// Has a ring read the stat of a child that has computed for a second: at once, and again after many other calls.
// With POLLED, a thread of the kernel's takes the requests.
#include "compute.h"
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef POLLED
#define POLLED 0
#endif
#ifndef READ_FLAGS
#define READ_FLAGS 0
#endif

int main(void) {
    char text[1024], path[64];
    long least = 1000;
    pid_t child = fork();
    if (child == 0) compute_a_second_and_exit();
    waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    sprintf(path, "/proc/%d/stat", child);
    struct io_uring_sqe read = {.opcode = IORING_OP_READ, .fd = open(path, O_RDONLY), .addr = (long)text, .len = sizeof text - 1, .user_data = 7};
    struct io_uring_params layout = {.flags = POLLED ? IORING_SETUP_SQPOLL : 0};
    int ring = syscall(SYS_io_uring_setup, 1, &layout);
    if (ring < 0) return puts("NOT RUN: there is no io_uring") < 0;
    char *queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *request = mmap(NULL, sizeof read, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    *request = read;
    request->rw_flags = READ_FLAGS;
    for (unsigned round = 0; round < 3; round++) {
        long user = 0, system = 0;
        for (int call = 0; round > 0 && call < 5000; call++) getppid();
        if (round == 2) request->fd = open(path, O_RDONLY);
        memset(text, 0, sizeof text);
        __atomic_store_n((unsigned *)(queues + layout.sq_off.tail), round + 1, __ATOMIC_SEQ_CST);
        syscall(SYS_io_uring_enter, ring, 1, 0, IORING_ENTER_SQ_WAKEUP, NULL, 0);
        syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0);
        struct io_uring_cqe result = ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))[round % layout.cq_entries];
        __atomic_store_n((unsigned *)(queues + layout.cq_off.head), round + 1, __ATOMIC_SEQ_CST);
        if (result.user_data != 7 || result.res != (int)strlen(text)) return printf("a result of %d for: %s\n", result.res, text) > 0;
        sscanf(text, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system);
        if (user + system < least) least = user + system;
    }
    printf("for 1 s, the ring reads %.2f s\n", least / 100.0);
    return least < 70;
}
