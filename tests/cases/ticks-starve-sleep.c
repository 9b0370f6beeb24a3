// Sleeps for 0.2 s under a timer of 1 ms, and after each tick goes on with the time that is left.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>

enum { SLEEP_MS = 200, TICK_US = 1000, PATIENCE_MS = 1000 };

static void on_tick(int signal) {}

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int main(void) {
    struct timespec left = {0, SLEEP_MS * 1000000};
    long start = now_ms();
    int result;
    signal(SIGALRM, on_tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, TICK_US}, {0, TICK_US}}, NULL);
    while ((result = nanosleep(&left, &left)) && now_ms() - start < PATIENCE_MS) {}
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    printf("a sleep of %d ms had %ld ms left after %ld ms\n", SLEEP_MS, result ? left.tv_nsec / 1000000 : 0, now_ms() - start);
    return result != 0;
}
