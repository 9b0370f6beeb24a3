// Two threads read one descriptor up to its end. Neither buffer changes past what its read returns.
// $ roam run --on n1 --patch-libc
#include "../check.h"

static int fd;

static void *count_spoilt(void *unused) {
    static __thread char buffer[PAGE];
    for (long end = now(CLOCK_MONOTONIC) + 2 * SECOND; now(CLOCK_MONOTONIC) < end;) {
        memset(buffer, 0, PAGE);
        long count = OK(read(fd, buffer, PAGE));
        if (!is_zero(buffer + count, PAGE - count)) return (void *)1;
        if (count == 0) OK(lseek(fd, 0, SEEK_SET));
    }
    return NULL;
}

int main(void) {
    OK(close(create_filled("input", 3 * PAGE + 100, 1)));
    fd = OK(open("input", O_RDONLY));
    pthread_t other = start_thread(count_spoilt, 0);
    if ((long)count_spoilt(NULL) + join(other)) return puts("a buffer changed past the count"), 1;
    return passed();
}
