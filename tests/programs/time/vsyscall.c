// Old binaries read the clock through the fixed vsyscall page, where the kernel still offers it.
#include "check.h"

static void on_fault(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) {
    puts("this kernel has no vsyscall page");
    exit(passed());
}

int main(void) {
    handle(SIGSEGV, on_fault, 0);
    for (int round = 0; round < 3; round++) {
        move_point();
        long before = now(CLOCK_REALTIME);
        struct timeval day;
        EQ(((long (*)(struct timeval *, void *))0xffffffffff600000)(&day, NULL), 0);
        BETWEEN(ns_of_timeval(day), before / 1000 * 1000, now(CLOCK_REALTIME));
    }
    return passed();
}
