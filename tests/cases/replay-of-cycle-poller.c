// From when the file `go` is there until `end` is, hands tasks to a helper, spins for each result, and prints a line. The idle helper reads
// the cycle counter as it polls, and does nothing with the readings.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>
#include <x86intrin.h>

static atomic_bool has_task;

static void *help(void *unused) {
    for (;; has_task = 0)
        while (!has_task) {
#ifndef NO_COUNTER
            __rdtsc();
#endif
            for (volatile int step = 0; step < 10000; step++) continue;
        }
    return unused;
}

int main(void) {
    setlinebuf(stdout);
    printf("%d\n", getpid());
    while (access("go", F_OK)) usleep(50000);
    pthread_create(&(pthread_t){0}, NULL, help, NULL);
    for (int task = 0; access("end", F_OK); task++) {
        for (volatile int step = 0; step < 5000000; step++) continue;
        for (has_task = 1; has_task;) continue;
        puts(task == 50 ? "ready" : "done");
    }
}
