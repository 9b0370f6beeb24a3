// An ignored signal that another thread took made tcdrain fail with EINTR.
//
// $ roam run
//
// One thread drains a terminal again and again, and another keeps changing its mask, while ignored signals come.
#include "rain.h"
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <termios.h>
#include <time.h>

// A thread looks for signals whenever it does this.
static void *change_mask(void *unused) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGUSR1);
    for (int turn = 0;; turn++) pthread_sigmask(turn % 2 ? SIG_BLOCK : SIG_UNBLOCK, &signals, NULL);
    return NULL;
}

int main(void) {
    int terminal = open("/dev/ptmx", O_RDWR | O_NOCTTY);
    long calls = 0, failed = 0;
    if (terminal < 0 || pthread_create(&(pthread_t){0}, NULL, change_mask, NULL)) return 2;
    start_rain(100000, 100);
    for (time_t end = time(NULL) + 2; time(NULL) < end; calls++) failed += tcdrain(terminal) != 0;
    printf("%ld of %ld calls failed\n", failed, calls);
    return failed != 0;
}
