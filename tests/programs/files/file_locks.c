// Record locks and flock hold against other processes, block them, and outlive a move and a mapping.
#include "check.h"
#include <sys/file.h>

int main(void) {
    enter_scratch();
    int fd = create_filled("file", PAGE, 1), tried[2];
    OK(pipe(tried));
    struct flock range = {.l_type = F_WRLCK, .l_start = 10, .l_len = 20};
    OK(fcntl(fd, F_SETLK, &range));
    OK(flock(fd, LOCK_EX));
    // Closing any descriptor of a file drops the process's record locks, so roam must never do that for it.
    CHECK(is_filled(OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0)), PAGE, 1));
    move_point();

    pid_t rival = IN_CHILD({
        int own = OK(open("file", O_RDWR));
        struct flock holder = {.l_type = F_RDLCK};
        OK(fcntl(own, F_GETLK, &holder));
        CHECK(holder.l_type == F_WRLCK && holder.l_start == 10 && holder.l_len == 20);
        EQ(holder.l_pid, getppid());
        FAILS(fcntl(own, F_OFD_SETLK, &range), EAGAIN);
        FAILS(flock(own, LOCK_SH | LOCK_NB), EWOULDBLOCK);
        put(tried[1], "tried");
        OK(fcntl(own, F_SETLKW, &range));
        OK(flock(own, LOCK_SH));
        expect(own, "released");
    });
    expect(tried[0], "tried");
    sleep_for(50 * MS);
    put(fd, "released");
    range.l_type = F_UNLCK;
    OK(fcntl(fd, F_SETLK, &range));
    OK(flock(fd, LOCK_UN));
    reap(rival);
    return passed();
}
