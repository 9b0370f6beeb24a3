// A signal that all living threads block stays pending, and the process exits as it means to. It must not die of the signal
// because its first thread, which has ended, did not block it.
//
// $ roam run
// $ roam run --on n1
//
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static pthread_t first;

static void *outlive(void *unused) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &set, NULL);
    pthread_join(first, NULL);
    usleep(100000);
    kill(getpid(), SIGTERM);
    dprintf(1, "it exits with SIGTERM pending\n");
    _exit(0);
}

int main(void) {
    pthread_t second;
    first = pthread_self();
    pthread_create(&second, NULL, outlive, NULL);
    pthread_exit(NULL);
}
