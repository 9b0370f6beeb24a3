// A worker that needs a small part of the time that it is given. The first line is its PID, and the second the address of
// `is_fast`, which makes its steps shorter. It starts when the file `go` is there, and prints how many of its 1000 steps it had
// done once `end` is. The argument says what ends its time: a `sleep`, a futex's `timeout`, or a `signal`.
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static volatile char is_fast, is_over;
static volatile uint64_t state = 1;
static volatile int steps;
static sem_t never;

static void on_alarm(int signal) { is_over = 1; }

static void *work(void *unused) {
    for (; steps < 1000 && !is_over; steps++)
        for (int turn = is_fast ? 10000 : 100000; turn--;) state = state * 6364136223846793005u + 1;
    while (!is_over) sem_wait(&never);
    return NULL;
}

static void await(const char *file) {
    while (access(file, F_OK)) usleep(20000);
}

int main(int count, char **arguments) {
    setlinebuf(stdout);
    printf("%d\n%lu\n", getpid(), (unsigned long)&is_fast);
    sem_init(&never, 0, 0);
    await("go");
    pthread_t worker;
    if (!strcmp(arguments[1], "signal")) {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_alarm}, NULL);
        alarm(3);
        work(NULL);
    } else {
        pthread_create(&worker, NULL, work, NULL);
        if (!strcmp(arguments[1], "sleep")) sleep(3);
        else sem_timedwait(&never, &(struct timespec){time(NULL) + 4});
        is_over = 1;
    }
    puts("ready");
    await("end");
    printf("%d\n", steps);
}
