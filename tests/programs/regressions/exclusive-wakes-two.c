// One event wakes one of the processes that wait for it with EPOLLEXCLUSIVE. If that one were being moved, it would wake the next too.
//
// $ roam run --shuffle 50
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WAITERS = 6, ROUNDS = 25 };

// How many of the waiters one ring of the bell wakes, long after all have begun to wait.
static int ring_once(int round) {
    int bell = eventfd(0, 0), ready = eventfd(0, EFD_SEMAPHORE), woken = 0, status;
    pid_t waiters[WAITERS];
    for (int i = 0; i < WAITERS; i++) {
        if ((waiters[i] = fork()) < 0) _exit(2);
        if (waiters[i]) continue;
        struct epoll_event event = {.events = EPOLLIN | EPOLLEXCLUSIVE};
        int set = epoll_create1(0);
        if (epoll_ctl(set, EPOLL_CTL_ADD, bell, &event) || eventfd_write(ready, 1)) _exit(2);
        _exit(epoll_wait(set, &event, 1, -1) != 1);
    }
    for (int i = 0; i < WAITERS; i++) eventfd_read(ready, &(eventfd_t){0});
    usleep(300000 + 3000 * round);
    eventfd_write(bell, 1);
    usleep(200000);
    for (int i = 0; i < WAITERS; i++) {
        kill(waiters[i], SIGKILL);
        woken += waitpid(waiters[i], &status, 0) > 0 && status == 0;
    }
    close(bell);
    close(ready);
    return woken;
}

int main(void) {
    int crowded = 0;
    for (int round = 0; round < ROUNDS; round++) crowded += ring_once(round) > 1;
    printf("%d of %d events woke more than one exclusive waiter\n", crowded, ROUNDS);
    return crowded != 0;
}
