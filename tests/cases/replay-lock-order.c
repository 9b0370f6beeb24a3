// The first line is its PID, and the second the address of `is_slowed`. Once the file `go` is there, two threads each draw a number
// under a lock, and the first thread prints its own. It nearly always gets there first, but never while `is_slowed`.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static volatile char is_slowed;
static volatile long drawn;

static long draw(void) {
    pthread_mutex_lock(&lock);
    long number = ++drawn;
    pthread_mutex_unlock(&lock);
    return number;
}

static void *help(void *unused) {
    for (volatile int turn = 0; turn < 20000000; turn++) continue;
    return (void *)draw();
}

static void await(const char *file) {
    while (access(file, F_OK)) usleep(20000);
}

int main(void) {
    setlinebuf(stdout);
    printf("%d\n%lu\n", getpid(), (unsigned long)&is_slowed);
    await("go");
    pthread_t helper;
    pthread_create(&helper, NULL, help, NULL);
    while (is_slowed && !drawn) continue;
    long own = draw();
    pthread_join(helper, NULL);
    printf("ready with %ld\n", own);
    await("end");
}
