#include <signal.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int ends[2], status, unread = 3;
    char bytes[8];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || write(ends[1], "abc", 3) != 3) return 2;
    setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &(int){sizeof bytes}, sizeof(int));
    pid_t child = fork();
    if (!child)
        return recvmsg(ends[0], &(struct msghdr){.msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1}, 0);
    while (unread) usleep(100000), ioctl(ends[0], FIONREAD, &unread);
    kill(child, SIGSTOP);
    waitpid(child, &status, WUNTRACED);
    kill(child, SIGCONT);
    sleep(1);
    (void)!write(ends[1], "defgh", 5);
    waitpid(child, &status, 0);
    printf("the stopped call returned %d bytes\n", WEXITSTATUS(status));
    return WEXITSTATUS(status) != 3;
}
