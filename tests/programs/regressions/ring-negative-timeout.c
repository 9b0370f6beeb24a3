// Linux takes the two parts of an io_uring's timeout as signed numbers. A wait that an ignored signal has woken must do so too.
//
// $ roam run
//
// Waits for a ring that has nothing to do, while ignored signals come. Its timeouts are differences of two times, as a careless
// program gets them: one is over already, and the other is 0.2 s with a negative fraction.
#include "rain.h"
#include "ring.h"
#include <errno.h>
#include <stdio.h>
#include <time.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// A kernel that checks the timeout refuses it, whatever signals come.
static int ends_after(int ring, struct timespec timeout) {
    struct io_uring_getevents_arg options = {.ts = (long)&timeout};
    double start = now();
    long result = syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &options, sizeof options);
    return result == -1 && (errno == EINVAL || (errno == ETIME && now() - start >= timeout.tv_sec + timeout.tv_nsec / 1e9));
}

int main(void) {
    int ring = ring_with((struct io_uring_sqe){0}), wrong = 0;
    if (ring < 0) return puts("NOT RUN: there is no io_uring") < 0;
    start_rain(5000, 1000);
    alarm(30);
    for (int round = 0; round < 3; round++) wrong += !ends_after(ring, (struct timespec){1, -800000000});
    for (int round = 0; round < 2000; round++) wrong += !ends_after(ring, (struct timespec){-1, 900000000});
    printf("%d waits ended early or failed\n", wrong);
    return wrong != 0;
}
