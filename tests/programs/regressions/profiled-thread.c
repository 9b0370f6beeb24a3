// A CPU timer's signals go to the thread that computes, as a profiler needs, and not to one that only makes many calls.
//
// $ roam run --on n1
//
// A worker computes under a profiling timer, while the first thread sleeps for a millisecond at a time. Counts the signals of each.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

enum { PERIOD_US = 10000, SIGNALS = 200 };

static _Thread_local int is_worker;
static atomic_int signals[2];

static void count(int signal) { signals[is_worker]++; }

static void *work(void *unused) {
    for (is_worker = 1;;) continue;
}

int main(void) {
    signal(SIGPROF, count);
    if (pthread_create(&(pthread_t){0}, NULL, work, NULL)) return 2;
    setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = PERIOD_US, .it_interval.tv_usec = PERIOD_US}, NULL);
    while (signals[0] + signals[1] < SIGNALS) usleep(1000);
    printf("the worker got %d signals, and the sleeper %d\n", signals[1], signals[0]);
    return signals[0] > SIGNALS / 5;
}
