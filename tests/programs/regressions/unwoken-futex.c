// A timed futex wait that nobody wakes ends with ETIMEDOUT, even if its word has changed meanwhile. Away, a wait of over a second
// was made in two parts, and the second failed with EAGAIN.
//
// $ roam run --on n1
//
// Waits for a futex on each kind of timeout. Another thread changes the word once the waiter is asleep, and wakes nobody.
#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int word, is_over;

static void *change(void *unused) {
    // Requeueing counts the waiters without waking them.
    while (!is_over && syscall(SYS_futex, &word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 1, &word, 0) != 1) usleep(1000);
    word = 1;
    return NULL;
}

static int error_of_wait(int operation, clockid_t clock) {
    pthread_t thread;
    struct timespec timeout = {0};
    word = is_over = 0;
    pthread_create(&thread, NULL, change, NULL);
    if (operation != FUTEX_WAIT_PRIVATE) clock_gettime(clock, &timeout);
    timeout.tv_sec += 2;
    int error = syscall(SYS_futex, &word, operation, 0, &timeout, NULL, FUTEX_BITSET_MATCH_ANY) ? errno : 0;
    is_over = 1;
    pthread_join(thread, NULL);
    return error;
}

int main(void) {
    int relative = error_of_wait(FUTEX_WAIT_PRIVATE, CLOCK_MONOTONIC);
    int monotonic = error_of_wait(FUTEX_WAIT_BITSET_PRIVATE, CLOCK_MONOTONIC);
    int wall = error_of_wait(FUTEX_WAIT_BITSET_PRIVATE | FUTEX_CLOCK_REALTIME, CLOCK_REALTIME);
    printf("the waits gave %s, %s and %s\n", strerrorname_np(relative), strerrorname_np(monotonic), strerrorname_np(wall));
    return relative != ETIMEDOUT || monotonic != ETIMEDOUT || wall != ETIMEDOUT;
}
