// A SIGPIPE that was ignored when a thread's write raised it does not kill the process once another thread has restored the default,
// nor does it end the call in which the first one waits by then.
//
// $ roam run
// $ roam run --on n1
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "asleep.h"

static int broken[2], pair[2];
static _Atomic pid_t receiver;

static void *write_and_receive(void *unused) {
    char bytes[4];
    struct msghdr message = {.msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1};
    if (write(broken[1], "x", 1) != -1 || errno != EPIPE) _exit(2);
    receiver = syscall(SYS_gettid);
    return (void *)recvmsg(pair[0], &message, MSG_WAITALL);
}

int main(void) {
    pthread_t thread;
    void *received;
    signal(SIGPIPE, SIG_IGN);
    if (pipe(broken) || close(broken[0]) || socketpair(AF_UNIX, SOCK_STREAM, 0, pair)) return 2;
    if (write(pair[1], "ab", 2) != 2 || pthread_create(&thread, NULL, write_and_receive, NULL)) return 2;
    while (!receiver || !is_asleep_in(receiver, SYS_recvmsg)) usleep(10000);
    signal(SIGPIPE, SIG_DFL);
    // Time for the keeper to look at the masks.
    usleep(500000);
    if (write(pair[1], "cd", 2) != 2 || pthread_join(thread, &received)) return 2;
    printf("it lived, and received %ld of 4 bytes\n", (long)received);
    return (long)received != 4;
}
