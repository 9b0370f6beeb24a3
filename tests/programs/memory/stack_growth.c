// The stack grows after a move, also when a call's result is first to touch it, and stops at its limit.
#include "check.h"

static sigjmp_buf overflowed;
static char *volatile deepest;

__attribute__((noipa)) static void descend(int depth) {
    char frame[32 * 1024];
    fill(frame, sizeof frame, depth);
    deepest = frame;
    if (depth % 32 == 0) move_point();
    if (depth > 0) descend(depth - 1);
    CHECK(is_filled(frame, sizeof frame, depth));
}

static void on_overflow(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { siglongjmp(overflowed, 1); }

int main(void) {
    struct rlimit limit;
    OK(getrlimit(RLIMIT_STACK, &limit));
    limit.rlim_cur = 6 * MB;
    OK(setrlimit(RLIMIT_STACK, &limit));
    char *top = __builtin_frame_address(0);

    int fd = OK(open("/dev/urandom", O_RDONLY));
    EQ(syscall(SYS_read, fd, top - MB, 64), 64);
    CHECK(!is_zero(top - MB, 64));

    descend(128);

    OK(sigaltstack(&(stack_t){.ss_sp = map_anonymous(MB), .ss_size = MB}, NULL));
    handle(SIGSEGV, on_overflow, SA_ONSTACK);
    if (!sigsetjmp(overflowed, 1)) {
        descend(256);
        FAIL("8 MB fitted on a stack of 6");
    }
    BETWEEN(top - deepest, 5 * MB, 6 * MB);
    return passed();
}
