// A handled signal restarts a blocked call or ends it with EINTR, as SA_RESTART and the kind of call decide.
#include "check.h"
#include <sys/epoll.h>

// Far enough apart that a process makes progress between signals even when each handler's return moves it.
#define GAP (60 * MS)

static int ends[2];

static void write_at_third(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) {
    if (++handled == 3) put(ends[1], "x");
}

int main(void) {
    OK(pipe(ends));
    handle(SIGUSR1, write_at_third, SA_RESTART);
    pid_t sender = pester(SIGUSR1, GAP);
    expect(ends[0], "x");

    struct epoll_event event;
    FAILS(poll(NULL, 0, -1), EINTR);
    FAILS(select(0, NULL, NULL, NULL, NULL), EINTR);
    FAILS(epoll_wait(OK(epoll_create1(0)), &event, 1, -1), EINTR);
    FAILS(pause(), EINTR);
    pid_t sleeper = IN_CHILD(sleep_for(3 * GAP));
    EQ(waitpid(sleeper, NULL, 0), sleeper);

    handle(SIGUSR1, count_signal, 0);
    static char bytes[MB];
    FAILS(read(ends[0], bytes, 1), EINTR);
    FAILS(waitpid(sender, NULL, 0), EINTR);
    // What was written before the signal counts, and only that.
    long written = OK(write(ends[1], bytes, MB)), waiting = 0;
    BETWEEN(written, 1, MB - 1);
    OK(ioctl(ends[0], FIONREAD, &waiting));
    EQ(waiting, written);
    end_child(sender);
    return passed();
}
