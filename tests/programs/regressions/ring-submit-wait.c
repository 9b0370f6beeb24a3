// An io_uring_enter that submits a request and waits for it does not return early for an ignored signal.
//
// $ roam run
// $ roam run --on n1
//
// Has a ring poll a timer, and waits for that in the same call, while ignored signals come.
#include "rain.h"
#include "ring.h"
#include <poll.h>
#include <stdio.h>
#include <sys/timerfd.h>

int main(void) {
    struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
    int ring = ring_with((struct io_uring_sqe){.opcode = IORING_OP_POLL_ADD, .fd = timer.fd, .poll_events = POLLIN});
    if (ring < 0) return puts("NOT RUN: there is no io_uring") < 0;
    start_rain(100, 20000);
    timerfd_settime(timer.fd, 0, &(struct itimerspec){.it_value.tv_nsec = 400000000}, NULL);
    if (syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0) != 1) return 2;
    int is_done = poll(&timer, 1, 0);
    printf("the call returned %s its request was done\n", is_done ? "once" : "before");
    return !is_done;
}
