// Threads that contend for a lock and meet at a barrier lose no update and no wake-up.
#include "check.h"

enum { THREADS = 4, ROUNDS = 4, STEPS = 20000 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static long total;

static void *work(void *argument UNUSED) {
    for (int round = 1; round <= ROUNDS; round++) {
        for (int i = 0; i < STEPS; i++) {
            EQ(pthread_mutex_lock(&lock), 0);
            total++;
            if (i == STEPS / 2) move_point();
            EQ(pthread_mutex_unlock(&lock), 0);
        }
        pthread_barrier_wait(&barrier);
        EQ(total, round * THREADS * STEPS);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(void) {
    EQ(pthread_barrier_init(&barrier, NULL, THREADS), 0);
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) threads[i] = start_thread(work, 0);
    for (int i = 0; i < THREADS; i++) join(threads[i]);
    return passed();
}
