// A signal that a thread sends to itself, or unblocks, is handled before the call returns.
#include "check.h"

int main(void) {
    handle(SIGUSR1, count_signal, 0);
    // Timed, so that moves by the clock fall between a call and its signal wherever the process is.
    // Counted as well, so that a slow machine tests no less.
    long end = now(CLOCK_MONOTONIC) + SECOND;
    for (int sent = 0; sent < 50 || now(CLOCK_MONOTONIC) < end; sent += 2) {
        OK(kill(getpid(), SIGUSR1));
        EQ(handled, sent + 1);
        change_mask(SIG_BLOCK, SIGUSR1);
        OK(raise(SIGUSR1));
        change_mask(SIG_UNBLOCK, SIGUSR1);
        EQ(handled, sent + 2);
    }
    return passed();
}
