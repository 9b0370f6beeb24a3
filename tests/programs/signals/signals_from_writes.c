// SIGPIPE and SIGXFSZ come with the write that raised them: handled before it returns, or fatal.
#include "check.h"

int main(void) {
    enter_scratch();
    int ends[2];
    OK(pipe(ends));
    OK(close(ends[0]));
    signal(SIGPIPE, SIG_DFL);
    EQ(status_of(IN_CHILD(put(ends[1], "x"))), SIGPIPE);
    signal(SIGPIPE, SIG_IGN);
    FAILS(write(ends[1], "x", 1), EPIPE);
    handle(SIGPIPE, count_signal, 0);
    FAILS(write(ends[1], "x", 1), EPIPE);
    EQ(handled, 1);
    change_mask(SIG_BLOCK, SIGPIPE);
    FAILS(write(ends[1], "x", 1), EPIPE);
    CHECK(handled == 1 && is_pending(SIGPIPE));

    reap(IN_CHILD({
        handle(SIGXFSZ, count_signal, 0);
        int fd = OK(open("file", O_WRONLY | O_CREAT, 0600));
        OK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){4, 4}));
        EQ(write(fd, "abcdef", 6), 4);
        FAILS(write(fd, "ef", 2), EFBIG);
        EQ(handled, 2);
    }));
    return passed();
}
