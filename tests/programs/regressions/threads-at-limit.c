// Each thread's deputy takes some of a process's `ulimit -v`. Away, a threaded process must still get all of its limit,
// and then be able to come home.
//
// $ roam run --on n1
//
// Limits its address space, starts threads of which half end again, and maps memory until that fails. Exits 0 if it has
// then used all of its limit, and a call that works only at home succeeds.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

enum { LIMIT = 128 << 20, THREADS = 24, STACK = 64 << 10, STEP = 1 << 20 };

static void *idle(void *is_brief) {
    usleep(is_brief ? 200000 : 100000000);
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_attr_t small;
    char text[64] = "";
    if (setrlimit(RLIMIT_AS, &(struct rlimit){LIMIT, LIMIT}) || pthread_attr_init(&small) || pthread_attr_setstacksize(&small, STACK))
        return 2;
    for (long number = 0; number < THREADS; number++)
        if (pthread_create(&threads[number], &small, idle, (void *)(number % 2)))
            return 2;
    for (int number = 1; number < THREADS; number += 2)
        pthread_join(threads[number], NULL);
    while (mmap(NULL, STEP, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED)
        continue;
    if (munlock(text, 1) || read(open("/proc/self/statm", O_RDONLY), text, sizeof text - 1) <= 0)
        return 2;
    long left = LIMIT - atol(text) * 4096;
    printf("mmap failed with %ld KB of the limit left\n", left >> 10);
    return left >= STEP;
}
