// Requeues a waiting thread to a second word, wakes that word 15 s later, and prints how many threads have woken.
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int first, second;

static void *waits(void *unused) {
    syscall(SYS_futex, &first, FUTEX_WAIT_PRIVATE, 0, NULL);
    return NULL;
}

int main(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, waits, NULL)) return 2;
    while (syscall(SYS_futex, &first, FUTEX_CMP_REQUEUE_PRIVATE, 0, 1L, &second, 0) != 1) usleep(10000);
    sleep(15);
    printf("%ld\n", syscall(SYS_futex, &second, FUTEX_WAKE_PRIVATE, 1));
}
