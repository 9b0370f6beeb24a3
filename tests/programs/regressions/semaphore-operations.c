// Away, an operation on a semaphore is made at home as a whole, and home's reply may answer the next `sem_getvalue`. Neither shows.
//
// $ roam run --on n1
// $ roam run --on n1 --recover
// $ roam run --shuffle 5
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHECK(holds) ((holds) ? (void)0 : (printf("line %d: %s\n", __LINE__, #holds), exit(1)))

enum { RIVALS = 3, TURNS = 40, MS = 1000000 };

static struct {
    sem_t lock, other;
    volatile long guarded, posted_ns;
} *shared;

static long now_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000 * MS + now.tv_nsec;
}

static struct timespec *after(clockid_t clock, long ns) {
    static __thread struct timespec at;
    ns += now_ns(clock);
    at = (struct timespec){ns / (1000 * MS), ns % (1000 * MS)};
    return &at;
}

// Also that no waiter is still counted.
static int is_as_new(sem_t *semaphore, int is_shared, int value) {
    sem_t fresh = {0};
    sem_init(&fresh, is_shared, value);
    return memcmp(semaphore, &fresh, 12) == 0;
}

static void ignore(int) {}

static void tick_every(long us) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, us}, {0, us}}, NULL);
}

static int take(int way) {
    switch (way % 4) {
    case 0: return sem_trywait(&shared->lock);
    case 1: return sem_timedwait(&shared->lock, after(CLOCK_REALTIME, MS));
    case 2: return sem_clockwait(&shared->lock, CLOCK_MONOTONIC, after(CLOCK_MONOTONIC, 3 * MS));
    default: return sem_wait(&shared->lock);
    }
}

static void *take_turns(void *unused) {
    for (int turn = 0; turn < TURNS; turn++) {
        for (int way = turn; take(way); way++) CHECK(way % 4 ? errno == EINTR || errno == ETIMEDOUT : errno == EAGAIN);
        shared->guarded = shared->guarded + 1;
        int value;
        CHECK(sem_getvalue(&shared->lock, &value) == 0 && value == 0 && sem_post(&shared->lock) == 0);
    }
    return unused;
}

static void reap(void) {
    for (int status; wait(&status) > 0;) CHECK(status == 0);
}

static void contend(void) {
    pthread_t thread;
    sem_init(&shared->lock, 1, 1);
    for (int rival = 0; rival < RIVALS; rival++) {
        if (fork()) continue;
        tick_every(15000);
        if (rival == 0) pthread_create(&thread, NULL, take_turns, NULL);
        take_turns(NULL);
        exit(rival == 0 && pthread_join(thread, NULL));
    }
    reap();
    CHECK(shared->guarded == (RIVALS + 1) * TURNS && is_as_new(&shared->lock, 1, 1));
}

static void fail_in_each_way(void) {
    sem_init(&shared->lock, 1, 0);
    CHECK(take(0) && errno == EAGAIN && take(1) && errno == ETIMEDOUT && take(2) && errno == ETIMEDOUT);
    tick_every(50000);
    CHECK(take(3) && errno == EINTR);
    tick_every(0);
    CHECK(is_as_new(&shared->lock, 1, 0));
    sem_init(&shared->lock, 1, SEM_VALUE_MAX);
    CHECK(take(3) == 0 && sem_post(&shared->lock) == 0 && sem_post(&shared->lock) && errno == EOVERFLOW);
    CHECK(is_as_new(&shared->lock, 1, SEM_VALUE_MAX));
}

static void *wait_twice(void *unused) {
    CHECK(sem_wait(&shared->lock) == 0 && sem_post(&shared->other) == 0);
    sem_wait(&shared->lock);
    return unused;
}

static void wake_and_cancel(int is_shared) {
    pthread_t thread;
    void *outcome;
    sem_init(&shared->lock, is_shared, 0), sem_init(&shared->other, is_shared, 0);
    pthread_create(&thread, NULL, wait_twice, NULL);
    usleep(30000);
    CHECK(sem_post(&shared->lock) == 0 && sem_wait(&shared->other) == 0);
    usleep(30000);
    CHECK(pthread_cancel(thread) == 0 && pthread_join(thread, &outcome) == 0 && outcome == PTHREAD_CANCELED);
    CHECK(is_as_new(&shared->lock, is_shared, 0));
}

// Another process posts what this one has just taken. The value is never older than a reading of the clock before it.
static void look_after_the_clock(void) {
    sem_init(&shared->lock, 1, 1), sem_init(&shared->other, 1, 0);
    int value, is_poster = fork() == 0;
    for (int turn = 0; turn < TURNS && is_poster; turn++) {
        do sem_getvalue(&shared->lock, &value);
        while (value);
        sem_post(&shared->lock);
        shared->posted_ns = now_ns(CLOCK_MONOTONIC);
        sem_post(&shared->other);
    }
    if (is_poster) exit(0);
    for (int turn = 0; turn < TURNS; turn++) {
        CHECK(take(0) == 0);
        long until = now_ns(CLOCK_MONOTONIC) + 3 * MS / 2;
        while (now_ns(CLOCK_MONOTONIC) < until) {}
        CHECK(sem_getvalue(&shared->lock, &value) == 0 && sem_wait(&shared->other) == 0);
        CHECK(value == 1 || shared->posted_ns >= until);
    }
    reap();
}

int main(void) {
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    look_after_the_clock();
    contend();
    wake_and_cancel(0);
    wake_and_cancel(1);
    fail_in_each_way();
    puts("every operation had its native result");
}
