// The descriptor table is the program's alone: lowest numbers first, shared offsets, and nothing of roam's in it.
#include "check.h"

int main(void) {
    enter_scratch();
    OK(close_range(3, ~0U, 0));
    move_point();
    EQ(create_filled("file", 100, 1), 3);
    EQ(dup(3), 4);
    EQ(dup3(3, 700, O_CLOEXEC), 700);
    EQ(fcntl(3, F_DUPFD, 700), 701);
    EQ(fcntl(700, F_GETFD), FD_CLOEXEC);
    EQ(fcntl(701, F_GETFD), 0);
    OK(fcntl(3, F_SETFL, O_NONBLOCK));
    CHECK(OK(fcntl(4, F_GETFL)) & O_NONBLOCK);

    reap(IN_CHILD({
        OK(lseek(4, 40, SEEK_SET));
        char ten[10];
        EQ(read(700, ten, 10), 10);
        OK(close(3));
    }));
    EQ(lseek(3, 0, SEEK_CUR), 50);
    OK(close(3));
    FAILS(close(3), EBADF);
    EQ(open("file", O_RDONLY), 3);

    static struct pollfd all[1000];
    for (int fd = 0; fd < COUNT(all); fd++) all[fd].fd = fd;
    OK(poll(all, COUNT(all), 0));
    for (int fd = 3; fd < COUNT(all); fd++)
        if (!(all[fd].revents & POLLNVAL)) printf("%d is open\n", fd);
    return passed();
}
