// A recvmsg waits for all its bytes while an ignored signal comes. Its last part brings a descriptor, for which it has no room.
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

static void send_in_two_parts(int socket) {
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof(int))];
    } control = {.header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    *(int *)CMSG_DATA(&control.header) = socket;
    send(socket, "first", 5, 0);
    usleep(200000);
    kill(getppid(), SIGUSR1);
    usleep(200000);
    struct iovec rest = {"later", 5};
    sendmsg(socket, &(struct msghdr){.msg_iov = &rest, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control}, 0);
}

int main(void) {
    int ends[2];
    char bytes[10];
    struct sockaddr_storage name;
    signal(SIGUSR1, SIG_IGN);
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
    if (fork() == 0) return send_in_two_parts(ends[1]), 0;
    struct msghdr header = {.msg_name = &name, .msg_namelen = sizeof name, .msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1};
    long count = recvmsg(ends[0], &header, MSG_WAITALL);
    printf("%ld bytes, flags %#x, and a name of %u bytes\n", count, header.msg_flags, header.msg_namelen);
    return count != sizeof bytes || header.msg_flags != MSG_CTRUNC || header.msg_namelen != 0;
}
