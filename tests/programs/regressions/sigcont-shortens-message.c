// Expected to fail.
// Known issue (answer, rare): A SIGCONT with no stop before it can shorten a `recvmmsg`, restart a ring's timeout, or have a blocked call look up a closed descriptor again.
// A SIGCONT does nothing to a process that is not stopped and has no handler for it.
// $ roam run
// $ roam run --on n1
#include "../check.h"
#include <sys/socket.h>

int main(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t child = IN_CHILD(put(ends[1], "half"); usleep(300000); kill(getppid(), SIGCONT); usleep(300000); put(ends[1], "rest"));
    char bytes[8];
    struct mmsghdr message = {.msg_hdr = {.msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1}};
    EQ(recvmmsg(ends[0], &message, 1, MSG_WAITALL, NULL), 1);
    reap(child);
    printf("the message had %u of 8 bytes\n", message.msg_len);
    return message.msg_len != sizeof bytes;
}
