// SIGCHLD goes to the thread that forked, and ends its sleep. Under roam, with no move at all, an idle second thread gets
// it instead if the first has made a few hundred calls since the fork. A program that pauses for the signal hangs.
//
// $ roam run
//
// The main thread starts a child and sleeps until SIGCHLD's handler has run, 60 times. A second thread only waits, as
// those of a maths library do. Linux gives the signal to the thread that forked, unless that blocks it, and so the sleep
// ends early. Python, whose handlers run only when its main thread wakes, relies on that. Exits 0 if each sleep ends early.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void note(int signal) {}

static void *rest(void *unused) {
    pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t work = PTHREAD_COND_INITIALIZER;
    for (pthread_mutex_lock(&lock);;)
        pthread_cond_wait(&work, &lock);
    return unused;
}

int main(void) {
    int rounds = 0, missed = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, rest, NULL);
    signal(SIGCHLD, note);
    for (; rounds < 60 && missed < 10; rounds++) {
        if (fork() == 0) {
            usleep(200000);
            _exit(0);
        }
        // Any other work of a few hundred calls would do.
        for (int call = 0; call < 300; call++)
            access("/", F_OK);
        struct timespec end;
        clock_gettime(CLOCK_MONOTONIC, &end);
        end.tv_sec++;
        missed += clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == 0;
        wait(NULL);
    }
    printf("the main thread slept through its child's SIGCHLD %d times in %d\n", missed, rounds);
    return missed != 0;
}
