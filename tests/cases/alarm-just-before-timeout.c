// Fifty times it sets a timer, and waits for a semaphore until a little later.
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t has_rung;
static void ring(int signal) { has_rung = 1; }

int main(void) {
    sem_t never;
    int late = 0;
    sem_init(&never, 0, 0);
    signal(SIGALRM, ring);
    for (int round = 0; round < 50; round++) {
        struct timespec end;
        has_rung = 0;
        ualarm(10000, 0);
        clock_gettime(CLOCK_REALTIME, &end);
        end.tv_nsec += 10100000, end.tv_sec += end.tv_nsec / 1000000000, end.tv_nsec %= 1000000000;
        sem_timedwait(&never, &end);
        late += !has_rung;
        while (!has_rung) usleep(1000);
    }
    printf("%d of 50 waits returned before the handler had run\n", late);
    // Natively the two timers may be on different cores, one of which is late.
    return late > 5;
}
