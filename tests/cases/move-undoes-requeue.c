/* Requeues a waiter from one futex to another, and later wakes it there. */
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>

#include "after-move.h"

static int first, second;

static void *wait_at_first(void *unused) {
    syscall(SYS_futex, &first, FUTEX_WAIT_PRIVATE, 0, NULL);
    return unused;
}

int main(void) {
    pthread_t waiter;
    if (pthread_create(&waiter, NULL, wait_at_first, NULL)) return 2;
    while (syscall(SYS_futex, &first, FUTEX_CMP_REQUEUE_PRIVATE, 0, 1L, &second, 0) != 1) usleep(1000);
    await_move();
    second = 1;
    long woken = syscall(SYS_futex, &second, FUTEX_WAKE_PRIVATE, 1);
    int is_stuck = pthread_timedjoin_np(waiter, NULL, &(struct timespec){time(NULL) + 5, 0});
    printf("%ld woken, and the waiter %s\n", woken, is_stuck ? "still sleeps" : "has ended");
}
