// A SIGCONT with no stop before it cuts no call short, and starts no timeout again.
//
// $ roam run
// $ roam run --on n1
//
// Makes each call that could return with a part of what it waits for, while a child sends SIGCONT for 10 s.
#include "ring.h"
#include <errno.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <time.h>

enum { GAP_US = 100000 };

static int timer_of(long us) {
    int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = us * 1000}, NULL);
    return timer;
}

// A socket that gets three pieces of four bytes, the last with a descriptor.
static int fed_socket(int type) {
    int ends[2];
    if (socketpair(AF_UNIX, type, 0, ends)) _exit(2);
    if (fork() != 0) return ends[0];
    struct {
        struct cmsghdr header;
        int descriptor;
    } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 1};
    struct msghdr last = {NULL, 0, &(struct iovec){"ijkl", 4}, 1, &control, sizeof control};
    _exit(write(ends[1], "abcd", 4) != 4 || usleep(GAP_US) || write(ends[1], "efgh", 4) != 4 || usleep(GAP_US) ||
          sendmsg(ends[1], &last, 0) != 4);
}

static int receives_all_bytes(void) {
    char bytes[20] = "", control[64] __attribute__((aligned(8)));
    struct iovec vectors[] = {{bytes, 6}, {bytes + 6, 10}};
    struct msghdr header = {NULL, 0, vectors, 2, control, sizeof control};
    return recvmsg(fed_socket(SOCK_STREAM), &header, MSG_WAITALL) == 12 && strcmp(bytes, "abcdefghijkl") == 0 && header.msg_flags == 0 &&
           header.msg_controllen == CMSG_SPACE(sizeof(int)) && header.msg_iov == vectors && vectors[1].iov_len == 10;
}

static int receives_all_messages(void) {
    char bytes[13] = "";
    struct iovec vectors[] = {{bytes, 4}, {bytes + 4, 4}, {bytes + 8, 4}};
    struct mmsghdr messages[] = {{{NULL, 0, vectors, 1}}, {{NULL, 0, vectors + 1, 1}}, {{NULL, 0, vectors + 2, 1}}};
    struct timespec left = {1000};
    int socket = fed_socket(SOCK_DGRAM);
    return recvmmsg(socket, messages, 3, 0, &left) == 3 && strcmp(bytes, "abcdefghijkl") == 0 && left.tv_sec < 1000 &&
           recv(socket, bytes, 1, MSG_DONTWAIT) == -1 && errno == EAGAIN;
}

static int gets_all_events(void) {
    aio_context_t context = 0;
    struct io_event events[2];
    if (syscall(SYS_io_setup, 2, &context)) return errno == ENOSYS;
    for (int index = 0; index < 2; index++) {
        struct iocb wait = {.aio_data = index, .aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = timer_of(1 + index * GAP_US), .aio_buf = POLLIN};
        syscall(SYS_io_submit, context, 1, &(struct iocb *){&wait});
    }
    return syscall(SYS_io_getevents, context, 2, 2, events, NULL) == 2 && events[0].data + events[1].data == 1;
}

static int waits_for_ring(void) {
    struct pollfd timer = {timer_of(GAP_US), POLLIN};
    int ring = ring_with((struct io_uring_sqe){.opcode = IORING_OP_POLL_ADD, .fd = timer.fd, .poll_events = POLLIN});
    return ring < 0 || (syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0) == 1 && poll(&timer, 1, 0) == 1);
}

static int ring_times_out(void) {
    int ring = ring_with((struct io_uring_sqe){0}), flags = IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG;
    struct io_uring_getevents_arg options = {.ts = (long)&(struct timespec){0, GAP_US * 3000}};
    time_t start = time(NULL);
    return ring < 0 || (syscall(SYS_io_uring_enter, ring, 0, 1, flags, &options, sizeof options) == -1 && errno == ETIME && time(NULL) < start + 7);
}

static int copies_all(void) {
    enum { BYTES = 64 << 20 };
    int file = memfd_create("twice", 0);
    return ftruncate(file, BYTES) == 0 && copy_file_range(file, &(off_t){0}, file, &(off_t){BYTES}, 2 * BYTES, 0) == BYTES;
}

#define FAILS(check) (check() ? 0 : printf("not true: " #check "\n"))

int main(void) {
    pid_t parent = getpid();
    if (fork() == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        for (int count = 0; count < 1000; count++) usleep(10000), kill(parent, SIGCONT);
        _exit(0);
    }
    return FAILS(copies_all) + FAILS(receives_all_bytes) + FAILS(receives_all_messages) + FAILS(gets_all_events) +
               FAILS(waits_for_ring) + FAILS(ring_times_out) > 0;
}
