// late-unblocked-signal SECONDS: workers queue four signals for themselves, unblock them and block them again, while every
// thread gets an ignored signal every few microseconds. Exits 0 if all four handlers had run whenever the unblocking returned.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { QUEUED = 4, WORKERS = 3 };
static __thread volatile int handled;
static atomic_long rounds, late, left;
static time_t end;

static void count(int number) { handled++; }

static void start_flood(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
    timer_t timer;
    if (timer_create(CLOCK_MONOTONIC, &event, &timer)) exit(2);
    if (timer_settime(timer, 0, &(struct itimerspec){{0, 5000}, {0, 5000}}, NULL)) exit(2);
}

static void *work(void *queued) {
    for (start_flood(); time(NULL) <= end; rounds++) {
        handled = 0;
        for (int i = 0; i < QUEUED; i++) pthread_sigqueue(pthread_self(), SIGRTMIN, (union sigval){0});
        pthread_sigmask(SIG_UNBLOCK, queued, NULL);
        late += handled != QUEUED;
        pthread_sigmask(SIG_BLOCK, queued, NULL);
        while (sigtimedwait(queued, NULL, &(struct timespec){0}) > 0) left++;
    }
    return NULL;
}

int main(int argc, char **argv) {
    sigset_t queued;
    pthread_t workers[WORKERS];
    end = time(NULL) + atoi(argv[1]);
    sigemptyset(&queued), sigaddset(&queued, SIGRTMIN);
    sigprocmask(SIG_BLOCK, &queued, NULL);
    signal(SIGRTMIN, count), signal(SIGUSR1, SIG_IGN);
    for (int i = 0; i < WORKERS; i++)
        if (pthread_create(&workers[i], NULL, work, &queued)) return 2;
    start_flood();
    for (int i = 0; i < WORKERS; i++) pthread_join(workers[i], NULL);
    printf("in %ld rounds, handlers were late %ld times, and %ld signals stayed pending\n", rounds, late, left);
    return late || left;
}
