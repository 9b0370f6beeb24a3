// Adds to a counter in shared memory every so many microseconds, and prints a line for each SIGINT. Ends with its input.
// With a second argument, the counter is a semaphore of that name.
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static long *shared, period_us;
static sem_t *semaphore;

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void say(int signal) {
    if (write(1, signal ? "SIGINT\n" : "ready.\n", 7) != 7) _exit(2);
}

static void *count(void *unused) {
    for (long rounds = 1;; rounds++) {
        if (semaphore) sem_post(semaphore);
        else __atomic_add_fetch(shared, 1, __ATOMIC_SEQ_CST);
        if (rounds == 20) say(0);
        for (long until = now_us() + period_us + rand() % 500; now_us() < until;) {}
    }
    return unused;
}

static void *rest(void *unused) {
    for (;;) pause();
    return unused;
}

int main(int, char **argv) {
    pthread_t thread;
    period_us = atol(argv[1]);
    shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (argv[2] && ((semaphore = sem_open(argv[2], O_CREAT, 0600, 0)) == SEM_FAILED || sem_unlink(argv[2]))) return 2;
    struct pollfd input = {0, POLLIN};
    if (fork() == 0) return poll(&input, 1, -1) < 0;
    signal(SIGINT, say);
    pthread_create(&thread, 0, count, 0);
    pthread_create(&thread, 0, rest, 0);
    // Unlike a signal that finds it asleep, one that finds it computing may be delayed.
    while (poll(&input, 1, 0) < 1)
        for (long until = now_us() + 100000; now_us() < until;) {}
    return write(1, "ended.\n", 7) != 7;
}
