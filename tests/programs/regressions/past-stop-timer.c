// A body's stop timer expires while its threads compute, wait for each other and wait at home. None of them notices.
// $ roam run --on n1
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile int continued, handled, is_over;
static sem_t end;
static int ends[2];

static void count(int signal) { signal == SIGCONT ? continued++ : handled++; }

static void *computes(void *unused) {
    while (!is_over) {}
    return NULL;
}

static void *waits(void *unused) { return assert(sem_wait(&end) == 0), NULL; }

static void *reads(void *unused) { return assert(read(ends[0], &(char){0}, 1) == 1), NULL; }

int main(void) {
    void *(*works[])(void *) = {computes, waits, reads};
    pthread_t threads[3];
    struct timespec until;
    int status;
    signal(SIGCONT, count), signal(SIGUSR1, count);
    assert(pipe(ends) == 0 && sem_init(&end, 0, 0) == 0);
    for (int at = 0; at < 3; at++) assert(pthread_create(&threads[at], NULL, works[at], NULL) == 0);
    clock_gettime(CLOCK_REALTIME, &until);
    until.tv_sec += 8;
    assert(sem_timedwait(&end, &until) == -1 && errno == ETIMEDOUT);

    assert(pthread_kill(threads[2], SIGUSR1) == 0);
    while (!handled) usleep(1000);
    if (fork() == 0) _exit(7);
    assert(wait(&status) > 0 && WEXITSTATUS(status) == 7);
    is_over = 1;
    assert(sem_post(&end) == 0 && write(ends[1], "", 1) == 1);
    for (int at = 0; at < 3; at++) pthread_join(threads[at], NULL);
    assert(continued == 0 && handled == 1);
}
