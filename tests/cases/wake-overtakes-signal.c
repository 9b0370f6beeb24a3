/* One thread signals another, and then wakes it by a semaphore. The other looks whether its handler has run. */
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <time.h>

#include "after-move.h"

static sem_t woken, answered;
static volatile sig_atomic_t is_handled;

static void note(int signal) { is_handled = 1; }

static void *look(void *unused) {
    for (;;) {
        while (sem_wait(&woken)) {}
        /* It may not have had to sleep. Natively no call returns while a signal is pending. */
        sched_yield();
        if (!is_handled) {
            puts("a thread was woken before its earlier signal was handled");
            _exit(0);
        }
        is_handled = 0;
        sem_post(&answered);
    }
}

int main(void) {
    pthread_t other;
    await_move();
    signal(SIGUSR1, note);
    if (sem_init(&woken, 0, 0) || sem_init(&answered, 0, 0) || pthread_create(&other, NULL, look, NULL)) return 2;
    for (time_t end = time(NULL) + 30, turn = 0; turn < 30000 && time(NULL) < end; turn++) {
        pthread_kill(other, SIGUSR1);
        sem_post(&woken);
        sem_wait(&answered);
    }
    puts("each handler came first");
}
