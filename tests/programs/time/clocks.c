// No clock runs backward, by any route, and the routes to one clock agree.
#include "check.h"

static const clockid_t clocks[] = {
    CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW,      CLOCK_REALTIME_COARSE,   CLOCK_MONOTONIC_COARSE,
    CLOCK_BOOTTIME, CLOCK_TAI,       CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID,
};
static long last[COUNT(clocks)];

static void advance(int i, long reading) {
    if (reading < last[i]) FAIL("clock %d went back by %ld ns", clocks[i], last[i] - reading);
    last[i] = reading;
}

int main(void) {
    for (int round = 0; round < 12; round++) {
        for (int i = 0; i < COUNT(clocks); i++) {
            for (int j = 0; j < 20; j++) advance(i, now(clocks[i]));
            struct timespec raw;
            OK(syscall(SYS_clock_gettime, clocks[i], &raw));
            advance(i, ns_of_timespec(raw));
        }
        long before = now(CLOCK_REALTIME_COARSE), fine_before = now(CLOCK_REALTIME);
        struct timeval day;
        OK(gettimeofday(&day, NULL));
        long seconds = time(NULL), after = now(CLOCK_REALTIME);
        BETWEEN(ns_of_timeval(day), fine_before / 1000 * 1000, after);
        BETWEEN(seconds, before / SECOND, after / SECOND);
        compute();
        move_point();
    }
    for (int i = 0; i < COUNT(clocks); i++) {
        struct timespec resolution;
        OK(clock_getres(clocks[i], &resolution));
        printf("clock %d ticks in %ld ns\n", clocks[i], ns_of_timespec(resolution));
    }
    struct timespec unused;
    FAILS(clock_gettime(99, &unused), EINVAL);
    return passed();
}
