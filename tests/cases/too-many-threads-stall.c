// Starts more sleeping threads than a host takes. Then computes for 30 s, and prints how many seconds went in stops of over one.
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void *rest(void *unused) {
    pause();
    return unused;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(void) {
    pthread_t thread;
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 32 << 10);
    for (int count = 0; count < 4200; count++)
        if (pthread_create(&thread, &small, rest, NULL))
            return 2;
    dprintf(1, "ready\n");
    double began = now(), stopped = 0;
    for (double last = began, next; last < began + 30; last = next)
        if ((next = now()) - last > 1)
            stopped += next - last;
    printf("%.0f\n", stopped);
    return 0;
}
