// Work that a replay has to repeat at the right pace. The first line is its PID, and the second the address of `is_slowed`.
// It starts when the file MODE is there, and prints its result when MODE.end is.
//
//   timeout, polls, signal   samples until a futex's timeout, the last of many short sleeps, or SIGALRM
//   faster                   looks whether a worker is done when MODE.look is there. The worker is not done while `is_slowed`
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static volatile char is_over, is_slowed, is_done;
static volatile uint64_t result;
static uint64_t samples, most_samples = UINT64_MAX;
static const char *mode;

static void on_alarm(int signal) { is_over = 1; }

static void *sample(void *unused) {
    uint64_t state = 88172645463325252u, count = 0;
    for (; !is_over && count < most_samples; count++) state ^= state << 13, state ^= state >> 7, state ^= state << 17;
    result = state, samples = count;
    while (is_slowed) is_slowed = 2;
    is_done = 1;
    return NULL;
}

static void await(const char *suffix) {
    char file[32];
    snprintf(file, sizeof file, "%s%s", mode, suffix);
    while (access(file, F_OK)) usleep(20000);
}

int main(int count, char **arguments) {
    mode = arguments[1];
    setlinebuf(stdout);
    printf("%d\n%lu\n", getpid(), (unsigned long)&is_slowed);
    signal(SIGALRM, on_alarm);
    await("");
    if (!strcmp(mode, "faster")) most_samples = 1000000000;
    pthread_t worker;
    pthread_create(&worker, NULL, sample, NULL);
    if (!strcmp(mode, "faster")) {
        await(".look");
        printf("ready, and done: %d\n", is_done);
        await(".end");
        return 0;
    } else if (!strcmp(mode, "signal")) {
        puts("sampling");
    } else if (!strcmp(mode, "polls")) {
        for (int poll = 0; poll < 100; poll++) usleep(10000);
        is_over = 1;
    } else {
        sem_t never;
        struct timespec deadline;
        sem_init(&never, 0, 0);
        clock_gettime(CLOCK_REALTIME, &deadline);
        deadline.tv_sec++;
        sem_timedwait(&never, &deadline);
        is_over = 1;
    }
    pthread_join(worker, NULL);
    long ms = clock() / (CLOCKS_PER_SEC / 1000);
    puts("ready");
    await(".end");
    printf("%lu\n", samples / ms);
}
