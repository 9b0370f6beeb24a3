// Once there is a file `go`, three threads each time pieces of work by the cycle counter. A piece is a chain of eight million
// dependent multiplications. Once there is a file `end`, it says how many of them took under four million cycles, which none can.
// With -DSPIN, each thread first spins on the counter for a moment.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>
#include <x86intrin.h>

enum { THREADS = 3, PIECES = 30 };
static uint64_t cycles[THREADS][PIECES];
static pthread_barrier_t done;

static void *work(void *own) {
    volatile uint64_t state = 1;
#ifdef SPIN
    for (uint64_t end = __rdtsc() + 10000000; __rdtsc() < end;) continue;
#endif
    for (int piece = 0; piece < PIECES; piece++) {
        uint64_t start = __rdtsc();
        for (int turn = 0; turn < 8000000; turn++) state = state * 6364136223846793005u + 1;
        ((uint64_t *)own)[piece] = __rdtsc() - start;
    }
    // It makes no call, whose order could show that the replay has differed.
    for (;;) pthread_barrier_wait(&done);
    return NULL;
}

static void wait_for(const char *name) {
    while (access(name, F_OK)) usleep(100000);
}

int main(void) {
    setlinebuf(stdout);
    printf("%d\n", getpid());
    wait_for("go");
    pthread_t threads[THREADS];
    pthread_barrier_init(&done, NULL, THREADS + 1);
    for (int at = 0; at < THREADS; at++) pthread_create(&threads[at], NULL, work, cycles[at]);
    pthread_barrier_wait(&done);
    puts("ready");
    wait_for("end");
    int impossible = 0;
    for (int at = 0; at < THREADS; at++)
        for (int piece = 0; piece < PIECES; piece++) impossible += cycles[at][piece] < 4000000;
    printf("%d\n", impossible);
}
