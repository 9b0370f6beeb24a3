// An alarm goes off while this computes. A second later it sleeps, which natively nothing cuts short.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void on_alarm(int signal) {}

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int main(void) {
    signal(SIGALRM, on_alarm);
    alarm(1);
    long start = now_ms();
    dprintf(1, "%d\n", getpid());
    while (now_ms() < start + 2000) {}
    unsigned left = sleep(3);
    printf("a sleep of 3 s, begun 1 s after the alarm, had %u s left\n", left);
    return left != 0;
}
