// A recvmsg with MSG_WAITALL that an ignored signal or a move has cut in two must fill in its header as if nothing had happened.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 30
//
// A recvmsg waits for all its bytes while an ignored signal comes. Its last part brings a descriptor, for which it has no room.
// Then the same with a sender that has a name, with credentials for which there is no room either, and with a recvfrom.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { PLAIN, NAMED, WITH_CREDENTIALS, BY_RECVFROM, KINDS };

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

static int is_received_rightly(int kind) {
    int ends[2];
    char bytes[10];
    struct sockaddr_storage name = {0};
    struct sockaddr_un sender = {AF_UNIX};
    socklen_t sender_len = 0;
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) _exit(2);
    if (kind == WITH_CREDENTIALS && setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int))) _exit(2);
    if (kind != PLAIN) {
        sender_len = sizeof sender;
        // The kernel picks the name.
        if (bind(ends[1], &sender, sizeof(sa_family_t)) || getsockname(ends[1], &sender, &sender_len)) _exit(2);
    }
    if (fork() == 0) send_in_two_parts(ends[1]), _exit(0);
    struct msghdr header = {.msg_name = &name, .msg_namelen = sizeof name, .msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1};
    long count = kind == BY_RECVFROM ? recvfrom(ends[0], bytes, sizeof bytes, MSG_WAITALL, header.msg_name, &header.msg_namelen)
                                     : recvmsg(ends[0], &header, MSG_WAITALL);
    int is_right = count == sizeof bytes && header.msg_flags == (kind == BY_RECVFROM ? 0 : MSG_CTRUNC) &&
                   header.msg_namelen == sender_len && memcmp(&name, &sender, sender_len) == 0;
    if (!is_right) printf("call %d: %ld bytes, flags %#x, and a name of %u bytes\n", kind, count, header.msg_flags, header.msg_namelen);
    return is_right;
}

int main(void) {
    signal(SIGUSR1, SIG_IGN);
    for (int kind = 0; kind < KINDS; kind++)
        if (!is_received_rightly(kind)) return 1;
    puts("all headers were right");
}
