// The timeout of a wait for an io_uring must not start again at each ignored signal.
//
// $ roam run
//
// Waits 0.3 s for a ring that has nothing to do, while ignored signals come for 10 s. It does so alone, and then with a second thread.
#include "rain.h"
#include "ring.h"
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *tick(void *unused) {
    while (usleep(1000) == 0)
        continue;
    return NULL;
}

// Gives -1 if it does not time out, or if its arguments have changed.
static double seconds_waited(int ring, const sigset_t *mask) {
    struct timespec timeout = {0, 300000000};
    struct io_uring_getevents_arg given = {.sigmask = (long)mask, .sigmask_sz = mask ? 8 : 0, .ts = (long)&timeout}, kept = given;
    double start = now();
    long result = syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &given, sizeof given);
    int is_intact = timeout.tv_nsec == 300000000 && memcmp(&given, &kept, sizeof kept) == 0;
    return result == -1 && errno == ETIME && is_intact ? now() - start : -1;
}

int main(void) {
    int ring = ring_with((struct io_uring_sqe){0});
    if (ring < 0) return puts("NOT RUN: there is no io_uring") < 0;
    start_rain(200, 50000);
    double alone = seconds_waited(ring, NULL);
    if (pthread_create(&(pthread_t){0}, NULL, tick, NULL)) return 2;
    double threaded = seconds_waited(ring, &(sigset_t){0});
    printf("waits of 0.3 s took %.2f s and %.2f s\n", alone, threaded);
    return alone < 0.3 || alone > 8 || threaded < 0.3 || threaded > 8;
}
