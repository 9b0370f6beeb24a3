// Reads its user and system time from times and getrusage for ever, and fails if any of them runs backward.
#include "check.h"
#include <sys/times.h>

int main(void) {
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (long last[4] = {};;) {
        struct tms ticks;
        struct rusage usage;
        OK(times(&ticks));
        OK(getrusage(RUSAGE_SELF, &usage));
        long now[] = {ticks.tms_utime, ticks.tms_stime, ns_of_timeval(usage.ru_utime), ns_of_timeval(usage.ru_stime)};
        for (int i = 0; i < COUNT(now); i++)
            if (now[i] < last[i]) FAIL("reading %d went back from %ld to %ld", i, last[i], now[i]);
        memcpy(last, now, sizeof last);
    }
}
