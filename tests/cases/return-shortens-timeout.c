// Prints its PID, and has threads time out at a socket until `end` is there.
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

// Linux counts the timeout in ticks, which can lag in a virtual machine.
enum { THREADS = 64, TIMEOUT_MS = 1000, LEAST_MS = 900 };

static int ends[2];

static long now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void *time_out(void *unused) {
    for (;;) {
        // Or the moves would bring all threads into step.
        usleep(random() % (TIMEOUT_MS * 1000));
        long start = now_ms();
        int error = recv(ends[0], &(char){0}, 1, 0) < 0 ? errno : 0;
        long took = now_ms() - start;
        if (error != EAGAIN || took < LEAST_MS) {
            dprintf(STDOUT_FILENO, "a timeout of %d ms ended after %ld ms, with error %d\n", TIMEOUT_MS, took, error);
            _exit(1);
        }
    }
}

int main(void) {
    struct timeval timeout = {.tv_sec = TIMEOUT_MS / 1000};
    if (socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) || setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout)) return 2;
    for (int started = 0; started < THREADS; started++)
        if (pthread_create(&(pthread_t){0}, NULL, time_out, NULL)) return 2;
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    while (access("end", F_OK) != 0) usleep(100000);
}
