// SA_RESETHAND, SA_NODEFER and nesting, with moves while signal frames are live on the stack.
#include "check.h"
#include <fenv.h>

static char order[16];
static int depth;

static void note(char letter) { order[strlen(order)] = letter; }

static void raise_again(int signal, siginfo_t *info UNUSED, void *context UNUSED) {
    note('(');
    fesetround(FE_DOWNWARD);
    if (++depth < 3) OK(raise(signal));
    move_point();
    note(')');
}

static void block_on_return(int signal UNUSED, siginfo_t *info UNUSED, void *context) {
    sigaddset(&((ucontext_t *)context)->uc_sigmask, SIGTERM);
}

static void check_order(int flags, const char *expected) {
    memset(order, 0, sizeof order);
    depth = 0;
    handle(SIGUSR1, raise_again, flags);
    OK(raise(SIGUSR1));
    TEXT_EQ(order, expected);
}

int main(void) {
    fesetround(FE_UPWARD);
    check_order(0, "()()()");
    check_order(SA_NODEFER, "((()))");
    EQ(fegetround(), FE_UPWARD);

    pid_t child = IN_CHILD({
        handle(SIGUSR2, count_signal, SA_RESETHAND);
        OK(raise(SIGUSR2));
        EQ(handled, 1);
        move_point();
        raise(SIGUSR2);
    });
    EQ(status_of(child), SIGUSR2);

    // A mask that a handler leaves behind through its frame is set by no call that names it.
    handle(SIGUSR2, block_on_return, 0);
    OK(raise(SIGUSR2));
    OK(kill(getpid(), SIGTERM));
    CHECK(is_pending(SIGTERM));
    return passed();
}
