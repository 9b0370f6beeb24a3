// `wait_once CALL MS` blocks in one call for that long, and checks that the call ends on time with its usual result.
// Nothing but a move or a signal from the test disturbs it.
#include "check.h"
#include <linux/futex.h>
#include <sys/epoll.h>
#include <sys/sem.h>
#include <sys/socket.h>

#define WHEN(name) if (strcmp(argv[1], name) == 0)

int main(int argc, char **argv) {
    EQ(argc, 3);
    long span = atol(argv[2]) * MS;
    struct timespec fine = timespec_of(span);
    struct timeval coarse = timeval_of(span);
    struct epoll_event event;
    sigset_t never = set_of(SIGUSR2);
    int epoll = OK(epoll_create1(0)), word = 0, sockets[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    OK(setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &coarse, sizeof coarse));
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());

    long start = now(CLOCK_MONOTONIC);
    WHEN("nanosleep") OK(nanosleep(&fine, NULL));
    WHEN("poll") EQ(poll(NULL, 0, span / MS), 0);
    WHEN("ppoll") EQ(ppoll(NULL, 0, &fine, &never), 0);
    WHEN("select") EQ(select(0, NULL, NULL, NULL, &coarse), 0);
    WHEN("epoll_wait") EQ(epoll_wait(epoll, &event, 1, span / MS), 0);
    WHEN("sigtimedwait") FAILS(sigtimedwait(&never, NULL, &fine), EAGAIN);
    WHEN("futex") FAILS(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &fine), ETIMEDOUT);
    WHEN("socket_read") FAILS(read(sockets[0], &word, 1), EAGAIN);
    // The kernel counts a socket's timeout in whole ticks, and may end it up to one early.
    BETWEEN(now(CLOCK_MONOTONIC) - start, span - (strcmp(argv[1], "socket_read") ? 0 : 10 * MS), span + 5 * SECOND);
    return passed();
}
