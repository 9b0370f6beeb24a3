// Ignored signals and moves are invisible: no EINTR, no short write, and no timeout that ends early or starts again.
#include "check.h"
#include <linux/futex.h>
#include <sys/epoll.h>

#define TIMEOUT (250 * MS)
// The signals never cease, so a timeout that began again at each one would pass any bound.
#define TIMES_OUT(check) \
    ({ \
        long start = now(CLOCK_MONOTONIC); \
        struct timespec timeout UNUSED = timespec_of(TIMEOUT); \
        check; \
        BETWEEN(now(CLOCK_MONOTONIC) - start, TIMEOUT, TIMEOUT + 5 * SECOND); \
    })

static void write_whole(void) {
    static char bytes[MB + 1];
    int ends[2];
    OK(pipe(ends));
    pid_t reader = IN_CHILD({
        OK(close(ends[1]));
        sleep_for(TIMEOUT / 2);
        EQ(read_to_end(ends[0], bytes, sizeof bytes), MB);
        CHECK(is_filled(bytes, MB, 1));
    });
    fill(bytes, MB, 1);
    EQ(write(ends[1], bytes, MB), MB);
    OK(close(ends[1]));
    reap(reader);
}

int main(void) {
    signal(SIGUSR1, SIG_IGN);
    pid_t by_default = pester(SIGCHLD, 15 * MS), by_choice = pester(SIGUSR1, 25 * MS);
    int epoll = OK(epoll_create1(0)), word = 0;
    struct epoll_event event;
    struct timeval left = timeval_of(TIMEOUT);
    sigset_t never = set_of(SIGUSR2);

    TIMES_OUT(OK(nanosleep(&timeout, NULL)));
    TIMES_OUT(EQ(poll(NULL, 0, TIMEOUT / MS), 0));
    TIMES_OUT(EQ(select(0, NULL, NULL, NULL, &left), 0));
    TIMES_OUT(EQ(epoll_wait(epoll, &event, 1, TIMEOUT / MS), 0));
    TIMES_OUT(FAILS(sigtimedwait(&never, NULL, &timeout), EAGAIN));
    TIMES_OUT(FAILS(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &timeout), ETIMEDOUT));
    write_whole();
    end_child(by_default);
    end_child(by_choice);
    return passed();
}
