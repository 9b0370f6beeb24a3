// poll, select and epoll report the right descriptors, and write back no more than they should.
#include "check.h"
#include <sys/epoll.h>

int main(void) {
    int quiet[2], loud[2];
    OK(pipe(quiet));
    OK(pipe(loud));
    int high = OK(dup2(loud[0], 200));
    pid_t writer = IN_CHILD(sleep_for(50 * MS), put(loud[1], "x"));

    struct pollfd polled[] = {{quiet[0], POLLIN, -1}, {-1, POLLIN, -1}, {high, POLLIN, 0}};
    EQ(poll(polled, 3, -1), 1);
    CHECK(polled[0].revents == 0 && polled[1].revents == 0 && polled[2].revents == POLLIN);
    reap(writer);

    fd_set readable, writable;
    FD_ZERO(&readable);
    FD_ZERO(&writable);
    FD_SET(quiet[0], &readable);
    FD_SET(high, &readable);
    FD_SET(900, &readable);
    FD_SET(quiet[1], &writable);
    struct timeval left = {100, 0};
    EQ(select(high + 1, &readable, &writable, NULL, &left), 2);
    CHECK(!FD_ISSET(quiet[0], &readable) && FD_ISSET(high, &readable) && FD_ISSET(quiet[1], &writable));
    CHECK(FD_ISSET(900, &readable));
    BETWEEN(left.tv_sec, 80, 100);
    left = timeval_of(20 * MS);
    EQ(syscall(SYS_select, 0, NULL, NULL, NULL, &left), 0);
    EQ(ns_of_timeval(left), 0);

    int epoll = OK(epoll_create1(0));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, high, &(struct epoll_event){EPOLLIN | EPOLLET, {.u64 = 0xfeedfacecafebeef}}));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, quiet[1], &(struct epoll_event){EPOLLOUT | EPOLLONESHOT, {.u64 = 2}}));
    struct epoll_event events[3] = {[2] = {77, {.u64 = 77}}};
    EQ(epoll_wait(epoll, events, 3, -1), 2);
    EQ(events[0].data.u64 ^ events[1].data.u64, 0xfeedfacecafebeef ^ 2);
    EQ(events[2].events, 77);
    EQ(epoll_wait(epoll, events, 3, 0), 0);
    OK(close(loud[1]));
    EQ(epoll_pwait(epoll, events, 3, -1, NULL), 1);
    EQ(events[0].events, EPOLLIN | EPOLLHUP);
    OK(epoll_ctl(epoll, EPOLL_CTL_DEL, high, NULL));
    return passed();
}
