// An atomic addition to shared memory gives what the word held, even if its thread does work for roam while it waits for home.
// Here that work is for a limit that another thread sets.
// $ roam run --on n1
#include "../check.h"

static atomic_long added, is_limited;

static void *limit_memory(void *argument UNUSED) {
    while (added < 5) sched_yield();
    OK(setrlimit(RLIMIT_AS, &(struct rlimit){1L << 40, RLIM_INFINITY}));
    is_limited = true;
    return NULL;
}

static void count(void) {
    atomic_long *shared = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pthread_t other = start_thread(limit_memory, 0);
    for (; !is_limited; added++) {
        long found = atomic_fetch_add(shared, 1);
        if (found != added) printf("addition %ld found %ld\n", added, found), exit(1);
    }
    join(other);
}

int main(void) {
    for (int round = 0; round < 20; round++)
        if (status_of(IN_CHILD(count()))) return 1;
    puts("every addition found the count before it");
}
