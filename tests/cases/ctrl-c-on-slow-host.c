// Sleeps on a semaphore's word, and once woken needs half a millisecond to be ready for a signal, as Python does with a lock.
// Given a PID, it wakes that process instead, and sends it SIGINT.
#include <fcntl.h>
#include <linux/futex.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t is_ready, was_ready = -1;

static void note(int) {
    was_ready = is_ready;
}

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int, char **argv) {
    volatile int *word = (int *)sem_open("/lock", O_CREAT, 0600, 0);
    if (word == (int *)SEM_FAILED) return 2;
    if (argv[1]) {
        for (int tries = 0; syscall(SYS_futex, word, FUTEX_WAKE, 1) < 1; usleep(10000))
            if (++tries == 100) return 2;
        usleep(50000);
        return kill(atoi(argv[1]), SIGINT);
    }
    signal(SIGINT, note);
    // Past the time in which a signal would bring a newborn home.
    for (long until = now_us() + 200000; now_us() < until;) {}
    printf("%d %p\n", getpid(), word);
    fflush(stdout);
    syscall(SYS_futex, word, FUTEX_WAIT, *word, NULL);
    for (long until = now_us() + 500; now_us() < until;) {}
    is_ready = 1;
    while (was_ready < 0) {}
    puts(was_ready ? "ready" : "unready");
}
