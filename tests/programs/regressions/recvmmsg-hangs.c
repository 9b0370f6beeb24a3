// A recvmmsg that returns fewer messages than it has room for, because its timeout has passed, is finished. If the keeper is
// watching the call, as after a move, it takes it for one that was cut short and makes the rest, which waits for ever.
//
// $ roam run
// $ roam run --shuffle 20
//
// recvmmsg looks at its timeout after each datagram. One that comes after the timeout ends the call, with a count of 1.
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

static void give_up(int signal) {
    static const char line[] = "recvmmsg had its datagram and was past its timeout, but went on waiting\n";
    _exit(write(1, line, sizeof line - 1) ? 1 : 2);
}

int main(void) {
    int pair[2];
    char bytes[2];
    struct iovec vectors[2] = {{bytes, 1}, {bytes + 1, 1}};
    struct mmsghdr messages[2] = {{{.msg_iov = vectors, .msg_iovlen = 1}}, {{.msg_iov = vectors + 1, .msg_iovlen = 1}}};
    socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
    signal(SIGALRM, give_up);
    for (int round = 0; round < 5; round++) {
        if (fork() == 0) {
            usleep(1000000);
            _exit(write(pair[0], "x", 1) != 1);
        }
        alarm(10);
        int count = recvmmsg(pair[1], messages, 2, 0, &(struct timespec){0, 100000000});
        if (count != 1) return printf("recvmmsg returned %d\n", count), 1;
    }
    puts("recvmmsg returned its one datagram each time");
    return 0;
}
