// Futexes in shared memory: timeouts, signals, wakes from another process, and locks of every kind but the robust one.
#include "check.h"
#include <linux/futex.h>
#include <semaphore.h>

typedef struct {
    int word, other;
    sem_t own, handed;
    pthread_mutex_t inheriting;
    pthread_barrier_t barrier;
    struct timespec time;
} Shared;

static Shared *shared;

static long futex(int *word, int operation, int value, const void *timeout, int *second) {
    return syscall(SYS_futex, word, operation, value, timeout, second, 0);
}

static void times_out(void) {
    struct timespec span = timespec_of(60 * MS);
    long start = now(CLOCK_MONOTONIC);
    FAILS(futex(&shared->word, FUTEX_WAIT, 1, &span, NULL), EAGAIN);
    FAILS(futex(&shared->word, FUTEX_WAIT, 0, &span, NULL), ETIMEDOUT);
    CHECK(now(CLOCK_MONOTONIC) - start >= 60 * MS);

    long end = now(CLOCK_REALTIME) + 40 * MS;
    struct timespec deadline = timespec_of(end);
    FAILS(sem_timedwait(&shared->handed, &deadline), ETIMEDOUT);
    OK(clock_gettime(CLOCK_REALTIME, &shared->time));
    CHECK(ns_of_timespec(shared->time) >= end);
}

static void is_interrupted(void) {
    handle(SIGUSR1, count_signal, 0);
    pid_t child = pester(SIGUSR1, 30 * MS);
    FAILS(futex(&shared->word, FUTEX_WAIT, 0, NULL, NULL), EINTR);
    change_mask(SIG_BLOCK, SIGUSR1);
    end_child(child);
}

// The word never changes, so only the wake itself can end the wait.
static void is_woken(void) {
    pid_t child = IN_CHILD(EQ(futex(&shared->word, FUTEX_WAIT, 0, NULL, NULL), 0));
    while (OK(futex(&shared->word, FUTEX_WAKE, 1, NULL, NULL)) == 0) sleep_for(3 * MS);
    reap(child);
    OK(syscall(SYS_futex, &shared->word, FUTEX_WAKE_OP, 1, 1, &shared->other, FUTEX_OP(FUTEX_OP_ADD, 5, 0, 0)));
    EQ(shared->other, 5);
}

static void *post_later(void *argument UNUSED) {
    sleep_for(40 * MS);
    OK(sem_post(&shared->own));
    return NULL;
}

// The C library uses private futex operations for this semaphore, though it lies in shared memory.
static void serves_threads(void) {
    OK(sem_init(&shared->own, false, 0));
    pthread_t thread = start_thread(post_later, 0);
    OK(sem_wait(&shared->own));
    join(thread);
}

static void inherits_priority(void) {
    pthread_mutexattr_t kind;
    pthread_barrierattr_t barrier_kind;
    EQ(pthread_mutexattr_init(&kind) | pthread_mutexattr_setpshared(&kind, true), 0);
    EQ(pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT) | pthread_mutex_init(&shared->inheriting, &kind), 0);
    EQ(pthread_barrierattr_init(&barrier_kind) | pthread_barrierattr_setpshared(&barrier_kind, true), 0);
    EQ(pthread_barrier_init(&shared->barrier, &barrier_kind, 2), 0);

    EQ(pthread_mutex_lock(&shared->inheriting), 0);
    pid_t child = IN_CHILD({
        pthread_barrier_wait(&shared->barrier);
        EQ(pthread_mutex_lock(&shared->inheriting), 0);
        EQ(shared->other, 6);
        EQ(pthread_mutex_unlock(&shared->inheriting), 0);
    });
    pthread_barrier_wait(&shared->barrier);
    sleep_for(40 * MS);
    shared->other++;
    EQ(pthread_mutex_unlock(&shared->inheriting), 0);
    reap(child);
}

int main(void) {
    shared = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    OK(sem_init(&shared->handed, true, 0));
    times_out();
    is_interrupted();
    is_woken();
    serves_threads();
    inherits_priority();
    return passed();
}
