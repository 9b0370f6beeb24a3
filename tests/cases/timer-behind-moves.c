// Computes and makes calls under a long CPU timer, and compares what that has counted with the CPU clock.
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    struct itimerval timer = {.it_value.tv_sec = 100};
    clock_t start = clock(), computed = 0;
    setitimer(ITIMER_PROF, &timer, NULL);
    for (int step = 0; step < 150; step++) {
        clock_t began = clock(), now;
        while ((now = clock()) - began < 8000)
            for (volatile int i = 0; i < 100000; i++) {}
        computed += now - began;
        close(dup(1));
    }
    setitimer(ITIMER_PROF, &(struct itimerval){0}, &timer);
    long used_ms = (clock() - start) / 1000, counted_ms = 100000 - timer.it_value.tv_sec * 1000 - timer.it_value.tv_usec / 1000;
    printf("the clock counted %ld ms, %ld of them between calls, and the timer %ld\n", used_ms, computed / 1000, counted_ms);
    return computed / 1000 - counted_ms > 30 || counted_ms - used_ms > 30;
}
