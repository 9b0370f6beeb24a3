// As resized-window, for a socket that another process gives its timeout.
//
// $ roam run
// $ roam run --on n1
//
// Each round has a new child, one thread of which reads a socket while another ticks. The parent sets the socket's timeout once the
// child has both threads, and then sends one SIGWINCH.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 400 };

static void *tick(void *unused) {
    while (usleep(100) == 0)
        continue;
    return NULL;
}

static int read_twice(int socket) {
    char byte;
    if (pthread_create(&(pthread_t){0}, NULL, tick, NULL) || write(socket, "r", 1) != 1 || read(socket, &byte, 1) != 1) return 2;
    return read(socket, &byte, 1) != 1;
}

int main(void) {
    for (int round = 1; round <= ROUNDS; round++) {
        int ends[2], status;
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
        pid_t child = fork();
        if (child == 0) _exit(read_twice(ends[1]));
        if (read(ends[0], &(char){0}, 1) != 1) return 2;
        setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){100, 0}, sizeof(struct timeval));
        send(ends[0], "x", 1, 0);
        usleep(2000);
        kill(child, SIGWINCH);
        usleep(2000);
        send(ends[0], "x", 1, 0);
        waitpid(child, &status, 0);
        if (status != 0) return printf("the read of round %d failed\n", round), 1;
        close(ends[0]), close(ends[1]);
    }
    printf("all %d reads went on\n", ROUNDS);
}
