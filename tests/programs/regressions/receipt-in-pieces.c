// A recvmsg with MSG_WAITALL ends where it natively would, if bytes that come with a descriptor span two buffers. Neither an ignored
// signal nor a move cuts it.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 20
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof(int))];
    } control = {.header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    struct msghdr header = {.msg_control = &control, .msg_controllen = sizeof control};
    int ends[2];
    char bytes[12];
    signal(SIGUSR1, SIG_IGN);
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
    if (fork() == 0) {
        *(int *)CMSG_DATA(&control.header) = ends[1];
        header.msg_iov = &(struct iovec){"efgh", 4}, header.msg_iovlen = 1;
        _exit(write(ends[1], "abcd", 4) != 4 || usleep(200000) || kill(getppid(), SIGUSR1) || usleep(200000) ||
              sendmsg(ends[1], &header, 0) != 4);
    }
    close(ends[1]);
    header.msg_iov = (struct iovec[]){{bytes, 6}, {bytes + 6, 6}}, header.msg_iovlen = 2;
    long count = recvmsg(ends[0], &header, MSG_WAITALL);
    printf("%ld bytes of 8\n", count);
    return count != 8;
}
