// Many threads poll a flag, with short sleeps. The first thread sets it after a few sleeps of its own.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

enum { POLLERS = 300, SLEEPS = 20, SLEEP_US = 1000 };

static pthread_barrier_t start;
static atomic_bool is_over;

static void *poll_flag(void *unused) {
    pthread_barrier_wait(&start);
    while (!is_over) usleep(SLEEP_US);
    return NULL;
}

int main(void) {
    pthread_t pollers[POLLERS];
    pthread_barrier_init(&start, NULL, POLLERS + 1);
    for (int index = 0; index < POLLERS; index++)
        if (pthread_create(&pollers[index], NULL, poll_flag, NULL)) return 1;
    pthread_barrier_wait(&start);
    for (int index = 0; index < SLEEPS; index++) usleep(SLEEP_US);
    is_over = 1;
    for (int index = 0; index < POLLERS; index++) pthread_join(pollers[index], NULL);
    puts("over");
    return 0;
}
