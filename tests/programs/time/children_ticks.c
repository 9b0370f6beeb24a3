// `times` gives what `getrusage` does, rounded down, so it never has less for a child than the child read for itself.
#include "check.h"
#include <sys/times.h>

#define TICK (10 * MS)

static void check_ticks(int who) {
    struct rusage usage;
    struct tms ticks;
    OK(getrusage(who, &usage));
    times(&ticks);
    CHECK((who == RUSAGE_SELF ? ticks.tms_utime : ticks.tms_cutime) >= ns_of_timeval(usage.ru_utime) / TICK);
    CHECK((who == RUSAGE_SELF ? ticks.tms_stime : ticks.tms_cstime) >= ns_of_timeval(usage.ru_stime) / TICK);
}

int main(void) {
    for (int round = 0; round < 25; round++) {
        reap(IN_CHILD(compute(), move_point(), compute(), move_point(), compute()));
        check_ticks(RUSAGE_CHILDREN);
        check_ticks(RUSAGE_SELF);
    }
    return passed();
}
