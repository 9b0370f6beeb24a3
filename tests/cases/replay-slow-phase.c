// The first line is its PID, and the second the address of `is_slowed`. It takes its steps when the file `go` is there. Once `end`
// is, it prints its samples as a percentage of those that it had taken in a second before its first line.
//
//   sample   samples until an alarm, for a second
//   race     says after half a second whether a worker is done. That needs half as long, but is not done while `is_slowed`
//   hidden   the same, but says so only after the worker has ended
//   both     samples, and then says whether such a worker is done
//   idler    starts a thread that waits for good
//   early    starts the worker of the next race, which waits for that
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile char is_over, is_slowed, is_done, is_judged;
static volatile uint64_t result;
static uint64_t native;
static pthread_t worker;
static sem_t start;

static void on_alarm(int signal) { is_over = 1; }

static uint64_t sample(uint64_t most) {
    uint64_t state = 88172645463325252u, count = 0;
    for (; !is_over && count < most; count++) state ^= state << 13, state ^= state >> 7, state ^= state << 17;
    result = state;
    return count;
}

static uint64_t sample_for_a_second(void) {
    is_over = 0;
    alarm(1);
    return sample(UINT64_MAX);
}

static void *work(void *unused) {
    while (sem_wait(&start)) continue;
    sample(native / 4);
    while (is_slowed && !is_judged) continue;
    is_done = 1;
    return NULL;
}

static uint64_t doze(void) { return usleep(500000); }

static uint64_t race(int is_hidden, uint64_t (*meanwhile)(void)) {
    is_over = is_done = is_judged = 0;
    sem_post(&start);
    if (!worker) pthread_create(&worker, NULL, work, NULL);
    uint64_t samples = meanwhile();
    int was_done = is_done;
    if (!is_hidden) printf("done: %d\n", was_done);
    is_over = is_judged = 1;
    pthread_join(worker, NULL);
    worker = 0;
    if (is_hidden) printf("done: %d\n", was_done);
    return samples;
}

static void *idle(void *unused) {
    for (;;) pause();
}

static void await(const char *file) {
    while (access(file, F_OK)) usleep(20000);
}

int main(int count, char **arguments) {
    signal(SIGALRM, on_alarm);
    sem_init(&start, 0, 0);
    native = sample_for_a_second();
    setlinebuf(stdout);
    printf("%d\n%lu\n", getpid(), (unsigned long)&is_slowed);
    await("go");
    uint64_t samples = 0;
    for (int at = 1; at < count; at++) {
        if (!strcmp(arguments[at], "idler")) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
        else if (!strcmp(arguments[at], "early")) pthread_create(&worker, NULL, work, NULL);
        else if (!strcmp(arguments[at], "both")) samples = race(0, sample_for_a_second);
        else if (strcmp(arguments[at], "sample")) race(!strcmp(arguments[at], "hidden"), doze);
        else samples = sample_for_a_second();
    }
    puts("ready");
    await("end");
    printf("%lu\n", samples * 100 / native);
}
