// Resizing a terminal sends SIGWINCH to the job in it, which ignores that. Under roam, even with no move at all, it can make
// a blocking write come up short in a program with two threads, or a read from a socket with a timeout fail with EINTR.
//
// $ roam run
//
// Each round has a new child, one thread of which blocks in a call while another ticks. The child gets one SIGWINCH.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#define ROUNDS 600

static char bytes[1 << 20];

static void *tick(void *unused) {
    while (usleep(100) == 0)
        continue;
    return NULL;
}

static int block_in_call(int socket, int is_write) {
    if (pthread_create(&(pthread_t){0}, NULL, tick, NULL) || write(socket, "r", 1) != 1)
        return 2;
    if (is_write)
        return write(socket, bytes, sizeof bytes) != sizeof bytes;
    setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 60}, sizeof(struct timeval));
    return read(socket, bytes, 1) != 1;
}

int main(void) {
    int wrong[2] = {0, 0};
    for (int round = 0; round < ROUNDS; round++) {
        int ends[2], status, is_write = round % 2;
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends))
            return 2;
        pid_t child = fork();
        if (child == 0)
            _exit(block_in_call(ends[1], is_write));
        close(ends[1]);
        if (read(ends[0], bytes, 1) != 1)
            return 2;
        usleep(5000);
        kill(child, SIGWINCH);
        usleep(5000);
        if (!is_write)
            send(ends[0], "x", 1, MSG_NOSIGNAL);
        while (read(ends[0], bytes, sizeof bytes) > 0)
            continue;
        waitpid(child, &status, 0);
        wrong[is_write] += status != 0;
        close(ends[0]);
    }
    printf("of %d each, %d writes came up short and %d reads failed\n", ROUNDS / 2, wrong[1], wrong[0]);
    return wrong[0] || wrong[1];
}
