// Every account of CPU time includes the time away: the process's own, its parent's, and across fork and exec.
#include "check.h"
#include <sys/times.h>

#define WORK (150 * MS)
// times() counts in hundredths of a second, and rounds user and system time down, at home and away apart.
#define ROUNDING (40 * MS)

static long total(struct rusage usage) { return ns_of_timeval(usage.ru_utime) + ns_of_timeval(usage.ru_stime); }

static long usage_of(int who) {
    struct rusage usage;
    OK(getrusage(who, &usage));
    return total(usage);
}

static void check_own_accounts(long at_least) {
    long before = now(CLOCK_PROCESS_CPUTIME_ID), self = usage_of(RUSAGE_SELF), thread = usage_of(RUSAGE_THREAD);
    struct tms ticks;
    OK(times(&ticks));
    long after = now(CLOCK_PROCESS_CPUTIME_ID);
    CHECK(before >= at_least);
    BETWEEN(self, before - ROUNDING, after);
    BETWEEN(thread, before - ROUNDING, after);
    BETWEEN((ticks.tms_utime + ticks.tms_stime) * 10 * MS, before - ROUNDING, after);
}

int main(int argc, char **argv) {
    if (argc > 1) {
        check_own_accounts(WORK);
        return 0;
    }
    for (int round = 1; round <= 3; round++) {
        burn_cpu(WORK);
        move_point();
        check_own_accounts(round * WORK);
    }

    long earlier = usage_of(RUSAGE_CHILDREN);
    pid_t child = IN_CHILD({
        BETWEEN(now(CLOCK_PROCESS_CPUTIME_ID), 0, 2 * WORK);
        reap(IN_CHILD(burn_cpu(WORK)));
        burn_cpu(WORK);
        OK(execl(argv[0], argv[0], "again", NULL));
    });
    struct rusage usage;
    int status;
    EQ(wait4(child, &status, 0, &usage), child);
    EQ(status, 0);
    BETWEEN(total(usage), 2 * WORK - ROUNDING, 2 * WORK + 3 * SECOND);
    CHECK(usage.ru_maxrss > 0);
    move_point();
    BETWEEN(usage_of(RUSAGE_CHILDREN) - earlier, total(usage) - ROUNDING, total(usage) + ROUNDING);
    struct tms ticks;
    OK(times(&ticks));
    long children = (ticks.tms_cutime + ticks.tms_cstime) * 10 * MS;
    BETWEEN(children - earlier, total(usage) - 2 * ROUNDING, total(usage) + ROUNDING);
    return passed();
}
