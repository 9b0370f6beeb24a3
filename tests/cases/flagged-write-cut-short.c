// Writes more than a pipe holds to a slow reader, by pwritev2: first without a flag, and then with one.
#include <stdio.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

static char bytes[300000];

static ssize_t write_to_slow_reader(int flags) {
    int ends[2];
    if (pipe(ends))
        return -1;
    if (fork() == 0) {
        close(ends[1]);
        usleep(600000);
        while (read(ends[0], bytes, sizeof bytes) > 0) {
        }
        _exit(0);
    }
    ssize_t written = pwritev2(ends[1], &(struct iovec){bytes, sizeof bytes}, 1, -1, flags);
    close(ends[1]);
    wait(NULL);
    return written;
}

int main(void) {
    const int flags[] = {0, RWF_DSYNC, RWF_APPEND, RWF_SYNC};
    for (size_t at = 0; at < sizeof flags / sizeof *flags; at++) {
        ssize_t written = write_to_slow_reader(flags[at]);
        if (written != sizeof bytes) {
            printf("pwritev2 with the flags %#x wrote %zd of %zu bytes\n", flags[at], written, sizeof bytes);
            return 1;
        }
    }
    puts("each write was whole");
}
