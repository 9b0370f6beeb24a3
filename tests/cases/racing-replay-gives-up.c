// Two threads spin for their turn to print the CPU time. `rdrand` says whose turn is next, so a replay soon spins for the wrong one.
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile long turn;

static void *work(void *number) {
    for (unsigned int draw;; turn = draw % 2) {
        while (turn != (long)number || !_rdrand32_step(&draw)) {}
        dprintf(1, "%ld s\n", clock() / CLOCKS_PER_SEC);
    }
}

int main(void) {
    dprintf(1, "%d\n", getpid());
    while (access("go", F_OK)) usleep(20000);
    pthread_create(&(pthread_t){0}, NULL, work, (void *)1);
    work(NULL);
}
