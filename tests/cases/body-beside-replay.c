// Prints its PID and the address of two counters, which two threads then raise for ever without a call.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static volatile long counters[2];

static void *count(void *which) {
    for (;;) counters[which != NULL]++;
    return NULL;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, count, &thread);
    printf("%d\n%lu\n", getpid(), (unsigned long)counters);
    fflush(stdout);
    count(NULL);
}
