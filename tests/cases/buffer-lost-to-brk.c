/* Reads a pipe into the top of the heap. Another thread lowers the break meanwhile, and then writes five bytes. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { GROWTH = 3 * 4096 };

static int ends[2];

static void *feed(void *unused) {
    sleep(1);
    if (sbrk(-GROWTH) == (void *)-1 || write(ends[1], "bytes", 5) != 5 || close(ends[1])) _exit(2);
    return NULL;
}

int main(void) {
    char other[5];
    pthread_t feeder;
    /* The allocator takes its share of the heap first. */
    void *volatile first_block = malloc(1);
    free(first_block);
    char *buffer = (char *)sbrk(GROWTH) + 4096;
    if (pipe(ends) || pthread_create(&feeder, NULL, feed, NULL)) return 2;
    long first = read(ends[0], buffer, 5), next = read(ends[0], other, 5);
    printf("the read gave %ld, and the next %ld\n", first, next);
    return first != -1 || next != 5;
}
