// TCP and UDP over home's loopback, with a large transfer, a receive timeout and batched datagrams.
#include "check.h"
#include <arpa/inet.h>

static int bound_socket(int type, struct sockaddr_in *address) {
    int fd = OK(socket(AF_INET, type, 0));
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof *address;
    OK(bind(fd, (void *)address, length));
    OK(getsockname(fd, (void *)address, &length));
    return fd;
}

static void stream(void) {
    static char bytes[4 * MB];
    struct sockaddr_in address;
    int listener = bound_socket(SOCK_STREAM, &address);
    OK(listen(listener, 1));
    pid_t client = IN_CHILD({
        int server = OK(socket(AF_INET, SOCK_STREAM, 0));
        OK(connect(server, (void *)&address, sizeof address));
        fill(bytes, sizeof bytes, 1);
        EQ(send(server, bytes, sizeof bytes, 0), sizeof bytes);
        OK(shutdown(server, SHUT_WR));
    });
    int connection = OK(accept(listener, NULL, NULL));
    EQ(recv(connection, bytes, sizeof bytes, MSG_WAITALL), sizeof bytes);
    CHECK(is_filled(bytes, sizeof bytes, 1));
    EQ(recv(connection, bytes, 1, 0), 0);
    reap(client);
}

static void datagrams(void) {
    struct sockaddr_in to, from, seen;
    int receiver = bound_socket(SOCK_DGRAM, &to), sender = bound_socket(SOCK_DGRAM, &from);
    struct mmsghdr batch[2] = {
        {.msg_hdr = {&to, sizeof to, &(struct iovec){"one", 3}, 1, NULL, 0, 0}},
        {.msg_hdr = {&to, sizeof to, &(struct iovec){"three", 5}, 1, NULL, 0, 0}},
    };
    EQ(sendmmsg(sender, batch, 2, 0), 2);
    EQ(batch[1].msg_len, 5);
    char text[8];
    socklen_t length = sizeof seen;
    EQ(recvfrom(receiver, text, sizeof text, 0, (void *)&seen, &length), 3);
    EQ(seen.sin_port, from.sin_port);
    expect(receiver, "three");

    struct timeval timeout = timeval_of(200 * MS);
    OK(setsockopt(receiver, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout));
    pid_t noise = pester(SIGCHLD, 15 * MS);
    long start = now(CLOCK_MONOTONIC);
    FAILS(recv(receiver, text, sizeof text, 0), EAGAIN);
    BETWEEN(now(CLOCK_MONOTONIC) - start, 190 * MS, 5 * SECOND);
    end_child(noise);
}

int main(void) {
    stream();
    datagrams();
    return passed();
}
