// At each line of input, computes for the milliseconds that it gives, and then prints every clock on one line: first
// the two CPU clocks, then those that all processes of a node share. It fails if any of them ever runs backward.
#include "check.h"
#include <x86intrin.h>

static const clockid_t clocks[] = {
    CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID, CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW,
    CLOCK_REALTIME_COARSE,    CLOCK_MONOTONIC_COARSE,  CLOCK_BOOTTIME, CLOCK_TAI,
};
static long readings[COUNT(clocks) + 1];

static void read_all(void) {
    for (int i = 0; i < COUNT(readings); i++) {
        long reading = i < COUNT(clocks) ? now(clocks[i]) : (long)__rdtsc();
        if (reading < readings[i]) FAIL("column %d went back by %ld", i, readings[i] - reading);
        readings[i] = reading;
    }
}

int main(void) {
    for (long span; scanf("%ld", &span) == 1;) {
        long end = now(CLOCK_MONOTONIC) + span * MS;
        do read_all();
        while (now(CLOCK_MONOTONIC) < end);
        for (int i = 0; i < COUNT(readings); i++) printf("%ld ", readings[i]);
        puts("");
        fflush(stdout);
    }
}
