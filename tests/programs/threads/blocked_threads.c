// One thread's blocking call holds up no other, and cancellation gets a thread out of it.
#include "check.h"

static int ends[2], idle[2];
static atomic_int cleaned;

static void *read_word(void *argument UNUSED) {
    expect(ends[0], "word");
    return NULL;
}

static void clean_up(void *argument UNUSED) { cleaned++; }

static void *block(void *how) {
    pthread_cleanup_push(clean_up, NULL);
    if ((long)how == 0) expect(idle[0], "never");
    if ((long)how == 1) sleep_for(1000 * SECOND);
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
    while (true) compute();
    pthread_cleanup_pop(false);
    return NULL;
}

int main(void) {
    OK(pipe(ends));
    OK(pipe(idle));
    pthread_t reader = start_thread(read_word, 0), blocked[3];
    for (int i = 0; i < COUNT(blocked); i++) blocked[i] = start_thread(block, i);
    sleep_for(50 * MS);
    move_point();
    put(ends[1], "word");
    join(reader);
    for (int i = 0; i < COUNT(blocked); i++) {
        EQ(pthread_cancel(blocked[i]), 0);
        EQ(join(blocked[i]), PTHREAD_CANCELED);
    }
    EQ(cleaned, COUNT(blocked));
    return passed();
}
