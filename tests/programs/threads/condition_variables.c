// Timed waits end at their deadline in home's time while another thread moves the process, and wake-ups get through.
#include "check.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static atomic_bool timed_out;
static bool answered;

static void *move_then_answer(void *argument UNUSED) {
    while (!timed_out) {
        move_point();
        sleep_for(10 * MS);
    }
    EQ(pthread_mutex_lock(&lock), 0);
    answered = true;
    EQ(pthread_cond_broadcast(&changed), 0);
    EQ(pthread_mutex_unlock(&lock), 0);
    return NULL;
}

int main(void) {
    pthread_t mover = start_thread(move_then_answer, 0);
    EQ(pthread_mutex_lock(&lock), 0);
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME};
    for (int i = 0; i < COUNT(clocks); i++) {
        long deadline = now(clocks[i]) + 150 * MS;
        struct timespec until = timespec_of(deadline);
        EQ(pthread_cond_clockwait(&changed, &lock, clocks[i], &until), ETIMEDOUT);
        BETWEEN(now(clocks[i]), deadline, deadline + 10 * SECOND);
    }
    timed_out = true;
    struct timespec distant = timespec_of(now(CLOCK_MONOTONIC) + 60 * SECOND);
    while (!answered) EQ(pthread_cond_clockwait(&changed, &lock, CLOCK_MONOTONIC, &distant), 0);
    EQ(pthread_mutex_unlock(&lock), 0);
    join(mover);
    return passed();
}
