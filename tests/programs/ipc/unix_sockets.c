// Unix sockets carry data, descriptors and the sender's credentials.
#include "check.h"
#include <sys/socket.h>
#include <sys/un.h>

typedef union {
    struct cmsghdr header;
    char room[256];
} Control;

static void send_descriptor(int socket, int fd) {
    Control control = {.header = {CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(CMSG_DATA(&control.header), &fd, sizeof fd);
    struct iovec parts[] = {{"long ", 5}, {"message", 7}};
    struct msghdr message = {NULL, 0, parts, 2, &control, CMSG_SPACE(sizeof fd), 0};
    EQ(sendmsg(socket, &message, 0), 12);
}

static int receive_descriptor(int socket) {
    Control control;
    char text[9] = "";
    struct msghdr message = {NULL, 0, &(struct iovec){text, 8}, 1, &control, sizeof control, 0};
    EQ(recvmsg(socket, &message, MSG_TRUNC), 12);
    TEXT_EQ(text, "long mes");
    int fd;
    EQ(message.msg_flags, MSG_TRUNC);
    EQ(message.msg_controllen, CMSG_SPACE(sizeof fd));
    memcpy(&fd, CMSG_DATA(&control.header), sizeof fd);
    return fd;
}

int main(void) {
    enter_scratch();
    struct sockaddr_un address = {AF_UNIX, "socket"};
    int listener = OK(socket(AF_UNIX, SOCK_SEQPACKET, 0));
    OK(bind(listener, (void *)&address, sizeof address));
    OK(listen(listener, 1));
    pid_t client = IN_CHILD({
        int server = OK(socket(AF_UNIX, SOCK_SEQPACKET, 0)), ends[2];
        OK(connect(server, (void *)&address, sizeof address));
        OK(pipe(ends));
        send_descriptor(server, ends[1]);
        expect(ends[0], "through the pipe");
    });
    int connection = OK(accept4(listener, NULL, NULL, SOCK_CLOEXEC));
    struct ucred peer;
    socklen_t length = sizeof peer;
    OK(getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &length));
    CHECK(peer.pid == client && peer.uid == getuid());
    put(receive_descriptor(connection), "through the pipe");
    reap(client);

    // An address is cut to the room given, and its whole length is reported.
    memset(&address, '#', sizeof address);
    length = 5;
    OK(getsockname(listener, (void *)&address, &length));
    EQ(length, 2 + sizeof "socket");
    EQ(memcmp(address.sun_path, "soc#", 4), 0);
    return passed();
}
