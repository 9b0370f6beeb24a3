/* Sets an alarm for 2 s, and waits 3 s for a semaphore. The file `waiting` is made just before that. */
#include <errno.h>
#include <semaphore.h>
#include <signal.h>
#include <time.h>

#include "after-move.h"

static void ring(int signal) {}

int main(void) {
    sem_t never;
    struct timespec end;
    sem_init(&never, 0, 0);
    signal(SIGALRM, ring);
    await_move();
    alarm(2);
    clock_gettime(CLOCK_REALTIME, &end);
    end.tv_sec += 3;
    close(creat("waiting", 0644));
    sem_timedwait(&never, &end);
    puts(errno == EINTR ? "EINTR" : "ETIMEDOUT");
}
