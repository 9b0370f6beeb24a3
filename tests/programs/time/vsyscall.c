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
        BETWEEN(((long (*)(long *))0xffffffffff600400)(NULL), before / SECOND - 1, now(CLOCK_REALTIME) / SECOND);
        unsigned cpu = -1;
        EQ(((long (*)(unsigned *, unsigned *, void *))0xffffffffff600800)(&cpu, NULL, NULL), 0);
        CHECK(cpu != -1u);
    }
    // Moves by the clock fall inside such calls, which the kernel cannot restart.
    for (long end = now(CLOCK_MONOTONIC) + SECOND / 2; now(CLOCK_MONOTONIC) < end;)
        CHECK(((long (*)(long *))0xffffffffff600400)(NULL) > 0);
    return passed();
}
