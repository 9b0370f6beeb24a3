// The kernel reads thread IDs and a list from memory for these locks, so both must be right after a move.
#include "check.h"

static pthread_mutex_t lock;
static pthread_barrier_t held;

static void *hold(void *release) {
    EQ(pthread_mutex_lock(&lock), 0);
    pthread_barrier_wait(&held);
    sleep_for(30 * MS);
    move_point();
    move_point();
    if (release) EQ(pthread_mutex_unlock(&lock), 0);
    return NULL;
}

static void contend(int protocol, bool owner_dies) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, protocol);
    if (owner_dies) pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    EQ(pthread_mutex_init(&lock, &attributes), 0);
    pthread_t owner = start_thread(hold, !owner_dies);
    pthread_barrier_wait(&held);
    EQ(pthread_mutex_lock(&lock), owner_dies ? EOWNERDEAD : 0);
    if (owner_dies) EQ(pthread_mutex_consistent(&lock), 0);
    move_point();
    EQ(pthread_mutex_unlock(&lock), 0);
    join(owner);
}

int main(void) {
    EQ(pthread_barrier_init(&held, NULL, 2), 0);
    contend(PTHREAD_PRIO_NONE, true);
    contend(PTHREAD_PRIO_INHERIT, false);
    contend(PTHREAD_PRIO_INHERIT, true);
    return passed();
}
