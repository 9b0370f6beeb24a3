// To be built with -fsanitize=address. Several threads hold the only pointers to blocks of theirs, and are still asleep or
// computing at the exit. With an argument, one more block is really leaked.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 4 };
static pthread_barrier_t started;

static void *hold(void *sleeps) {
    char *block = malloc(100);
    pthread_barrier_wait(&started);
    for (;;) {
        if (sleeps) usleep(1000);
        __asm__ volatile("" : "+r"(block));
    }
    return block;
}

static void *leak(void *unused) {
    char *block = malloc(77);
    __asm__ volatile("" : "+r"(block));
    return NULL;
}

int main(int count, char **words) {
    pthread_t thread;
    pthread_barrier_init(&started, NULL, THREADS + 1);
    for (long at = 0; at < THREADS; at++) pthread_create(&thread, NULL, hold, (void *)at);
    pthread_barrier_wait(&started);
    if (count > 1 && !pthread_create(&thread, NULL, leak, NULL)) pthread_join(thread, NULL);
    puts("done");
    return 0;
}
