// As trickling-terminal, in a process that has a second thread.
//
// $ roam run --on n1
//
// As trickling-terminal.c, with another thread that takes no signal.
#include <pthread.h>
#include <signal.h>

#include "trickling-terminal.c"

static void *idle(void *unused) {
    for (;;) pause();
}

__attribute__((constructor)) static void start_thread(void) {
    sigset_t all, usual;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &usual);
    if (pthread_create(&(pthread_t){0}, NULL, idle, NULL)) _exit(2);
    pthread_sigmask(SIG_SETMASK, &usual, NULL);
}
