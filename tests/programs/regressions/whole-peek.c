// A peek that waits for all its bytes is cut short by no SIGCONT, ignored signal or move.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 20
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

// A stream that gets four bytes, and four more after this signal has been sent five times.
static int fed_socket(int signal) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t len = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, len) || listen(listener, 1) || getsockname(listener, (void *)&address, &len)) _exit(2);
    if (connect(sender, (void *)&address, len) || write(sender, "abcd", 4) != 4) _exit(2);
    if (fork() != 0) return accept(listener, NULL, NULL);
    for (int count = 0; count < 5; count++) kill(getppid(), signal), usleep(30000);
    _exit(write(sender, "efgh", 4) != 4);
}

int main(void) {
    int failures = 0, flags = MSG_PEEK | MSG_WAITALL;
    for (int kind = 0; kind < 8; kind++) {
        char bytes[9] = "";
        struct msghdr header = {NULL, 0, (struct iovec[]){{bytes, 3}, {bytes + 3, 5}}, 2};
        int stream = fed_socket(kind & 1 ? SIGCONT : SIGWINCH);
        // Older kernels refuse this for TCP.
        if (kind & 2) setsockopt(stream, SOL_SOCKET, SO_PEEK_OFF, &(int){0}, sizeof(int));
        long got = kind & 4 ? recvmsg(stream, &header, flags) : recv(stream, bytes, 8, flags);
        if (got != 8 || strcmp(bytes, "abcdefgh")) failures += printf("peek %d got %ld bytes: %s\n", kind, got, bytes);
    }
    return failures != 0;
}
