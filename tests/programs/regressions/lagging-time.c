// time() must not be behind a reading of the wall clock at home by more than it is natively, which is about a tick.
// Away it turned to the next second 20 ms late.
// Under --recover, time() is never asked of home, and it turned to the next second about 20 ms late.
//
// $ roam run --on n1
// $ roam run --recover --on n1
//
// Watches time() turn to the next second, and counts the turns at which it was still behind several ticks into that second.
// Natively that happens only if the kernel's timekeeper is stalled.
#include <stdio.h>
#include <time.h>

enum { TURNS = 10, MOST_TICKS = 4 };

int main(void) {
    struct timespec tick, fine;
    clock_getres(CLOCK_REALTIME_COARSE, &tick);
    int late_turns = 0;
    for (int turn = 0; turn < TURNS; turn++) {
        int is_late = 0;
        for (time_t second = time(NULL); clock_gettime(CLOCK_REALTIME, &fine) == 0 && time(NULL) == second;)
            is_late = fine.tv_sec > second && fine.tv_nsec > MOST_TICKS * tick.tv_nsec;
        late_turns += is_late;
    }
    printf("time() was over %d ticks late at %d of %d turns of the second\n", MOST_TICKS, late_turns, TURNS);
    return late_turns > TURNS / 2;
}
