// Sleeps that come one after another are never early, and a handler still cuts one short.
#include "check.h"

enum { HABIT = 12 };

static void form_habit(void) {
    for (int i = 0; i < HABIT; i++) {
        long start = now(CLOCK_MONOTONIC);
        struct timespec until = timespec_of(start + 2 * MS), left = {7, 7};
        if (i % 2) EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, &left), 0);
        else OK(syscall(SYS_nanosleep, &(struct timespec){0, 2 * MS}, &left));
        CHECK(now(CLOCK_MONOTONIC) >= start + 2 * MS && left.tv_sec == 7 && left.tv_nsec == 7);
    }
}

// Returns false if the signal came between two sleeps.
static bool is_cut_short(int go) {
    form_habit();
    handled = 0;
    put(go, "!");
    while (!handled) {
        struct timespec span = timespec_of(90 * MS), left = {7, 7};
        long start = now(CLOCK_MONOTONIC);
        int error = clock_nanosleep(CLOCK_REALTIME, 0, &span, &left);
        long slept = now(CLOCK_MONOTONIC) - start;
        if (error == 0) {
            CHECK(slept >= 90 * MS);
            continue;
        }
        EQ(error, EINTR), EQ(handled, 1);
        // The kernel counts the timer's slack as time left.
        BETWEEN(ns_of_timespec(left), 90 * MS - slept - MS, 91 * MS);
        return true;
    }
    return false;
}

// A repeating timer's ticks go on cutting sleeps short, and no other sleep ends early.
static void sleep_under_timer(long period) {
    handle(SIGALRM, count_signal, SA_RESTART);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){timeval_of(period), timeval_of(period)}, NULL));
    for (int cut = 0; cut < 4;) {
        long start = now(CLOCK_MONOTONIC), before = handled;
        int error = clock_nanosleep(CLOCK_MONOTONIC, 0, &(struct timespec){0, 7 * MS}, NULL);
        CHECK(error ? error == EINTR && handled > before : now(CLOCK_MONOTONIC) >= start + 7 * MS);
        cut += error != 0;
    }
    OK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL));
}

int main(void) {
    int go[2];
    pid_t parent = getpid();
    handle(SIGUSR1, count_signal, SA_RESTART);
    OK(pipe(go));
    pid_t child = IN_CHILD(while (read(go[0], &(char){0}, 1) == 1) {
        kill(parent, SIGWINCH), sleep_for(130 * MS), kill(parent, SIGUSR1);
    });
    for (int cut = 0; cut < 3;) cut += is_cut_short(go[1]);
    end_child(child);
    sleep_under_timer(100 * MS);
    form_habit();
    FAILS(nanosleep(&(struct timespec){0, SECOND}, NULL), EINVAL);
    FAILS(nanosleep(&(struct timespec){-1, 0}, NULL), EINVAL);
    return passed();
}
