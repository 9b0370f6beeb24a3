// rdtsc runs forward at a steady rate, and reading it leaves the program's SIGSEGV settings alone.
#include "check.h"
#include <x86intrin.h>

static uint64_t last;

static void advance(uint64_t ticks) {
    CHECK(ticks >= last);
    last = ticks;
}

// Ticks a microsecond, from readings that bracket the interval on the outside and on the inside.
static void measure_rate(long *low, long *high) {
    long outer = now(CLOCK_MONOTONIC), start = __rdtsc(), inner = now(CLOCK_MONOTONIC);
    move_point();
    sleep_for(100 * MS);
    inner = now(CLOCK_MONOTONIC) - inner;
    long ticks = __rdtsc() - start;
    outer = now(CLOCK_MONOTONIC) - outer;
    *low = ticks * 990 / outer;
    *high = ticks * 1010 / inner;
}

int main(void) {
    handle(SIGSEGV, count_signal, 0);
    change_mask(SIG_BLOCK, SIGSEGV);
    for (int round = 0; round < 8; round++) {
        unsigned cpu;
        for (int i = 0; i < 20; i++) advance(__rdtsc());
        advance(__rdtscp(&cpu));
        move_point();
    }
    CHECK(is_blocked(SIGSEGV));
    CHECK(signal(SIGSEGV, SIG_IGN) == (sighandler_t)(void *)count_signal);
    change_mask(SIG_UNBLOCK, SIGSEGV);

    long first_low, first_high, low, high;
    measure_rate(&first_low, &first_high);
    for (int round = 0; round < 2; round++) {
        measure_rate(&low, &high);
        CHECK(low <= first_high && first_low <= high && high > 100);
    }
    CHECK(signal(SIGSEGV, SIG_DFL) == SIG_IGN);
    EQ(handled, 0);
    return passed();
}
