/* Waits briefly, and once its file has been removed sleeps for 4 s with the time in private or shared memory. */
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
    int kind = strcmp(words[1], "shared") ? MAP_PRIVATE : MAP_SHARED;
    struct timespec start, end, *span = mmap(NULL, 4096, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
    span->tv_sec = 4;
    poll(&(struct pollfd){-1}, 1, 20);
    close(creat(words[1], 0600));
    while (!access(words[1], F_OK)) continue;
    clock_gettime(CLOCK_MONOTONIC, &start);
    int result = nanosleep(span, span);
    clock_gettime(CLOCK_MONOTONIC, &end);
    long ms = (end.tv_sec - start.tv_sec) * 1000 + (end.tv_nsec - start.tv_nsec) / 1000000;
    printf("a sleep of 4000 ms returned %d after %ld ms\n", result, ms);
    return result || ms < 3900;
}
