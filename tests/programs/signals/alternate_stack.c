// The alternate signal stack stays set through a move, also one made while a handler runs on it.
#include "check.h"

static char stack[256 * 1024];

static void check_on_stack(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) {
    move_point();
    stack_t current;
    OK(sigaltstack(NULL, &current));
    EQ(current.ss_flags, SS_ONSTACK);
    BETWEEN(&current, stack, stack + sizeof stack);
    FAILS(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL), EPERM);
    handled++;
}

int main(void) {
    OK(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL));
    handle(SIGUSR1, check_on_stack, SA_ONSTACK);
    move_point();
    OK(raise(SIGUSR1));
    reap(IN_CHILD(OK(raise(SIGUSR1)), EQ(handled, 2)));

    stack_t current;
    OK(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, &current));
    CHECK(current.ss_sp == stack && current.ss_size == sizeof stack && current.ss_flags == 0);
    move_point();
    OK(sigaltstack(NULL, &current));
    EQ(current.ss_flags, SS_DISABLE);
    return passed();
}
