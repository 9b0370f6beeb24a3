// Makes one writev of many small buffers to a pipe in packet mode, whose slow reader counts the packets.
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BUFFERS = 100, BUFFER_BYTES = 1000 };

int main(void) {
    static char bytes[PIPE_BUF];
    int ends[2], packets = 0, due = (BUFFERS * BUFFER_BYTES + PIPE_BUF - 1) / PIPE_BUF;
    if (pipe2(ends, O_DIRECT))
        return 2;
    if (fork() == 0) {
        struct iovec buffers[BUFFERS];
        for (int at = 0; at < BUFFERS; at++)
            buffers[at] = (struct iovec){bytes, BUFFER_BYTES};
        _exit(writev(ends[1], buffers, BUFFERS) < 0);
    }
    close(ends[1]);
    sleep(2);
    while (read(ends[0], bytes, sizeof bytes) > 0)
        packets++;
    printf("one writev came as %d packets, where %d are due\n", packets, due);
    return packets != due;
}
