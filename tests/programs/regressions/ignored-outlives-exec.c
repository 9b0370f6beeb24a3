// A signal that was ignored when it came is gone, also for the program that a thread which blocks it then execs.
//
// $ roam run
// $ roam run --on n1
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static sigset_t hangup;
static pthread_barrier_t started;

static void *work(void *program) {
    // Its maker blocks all signals until `pthread_create` returns.
    pthread_barrier_wait(&started);
    pthread_sigmask(SIG_BLOCK, &hangup, NULL);
    kill(getpid(), SIGHUP);
    execl(program, program, "again", NULL);
    _exit(2);
}

int main(int count, char **words) {
    pthread_t worker;
    sigaddset(&hangup, SIGHUP);
    if (count > 1) {
        signal(SIGHUP, SIG_DFL);
        sigprocmask(SIG_UNBLOCK, &hangup, NULL);
        return puts("it lives"), 0;
    }
    signal(SIGHUP, SIG_IGN);
    if (pthread_barrier_init(&started, NULL, 2) || pthread_create(&worker, NULL, work, words[0])) return 2;
    pthread_barrier_wait(&started);
    pause();
}
