// Every thread gets on. But at home, the older threads of a process that kept writing were served again and again, and the younger never.
//
// $ roam run
//
// Many threads write until the youngest has written a few times: first as they are, and then with a fatal signal pending and blocked.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { THREADS = 32, WRITES = 20 };

static pthread_barrier_t start;
static _Atomic int is_done;
static int sink;

static void *write_on(void *is_youngest) {
    pthread_barrier_wait(&start);
    for (int count = 0; !is_done; count++) {
        if (write(sink, "", 1) != 1) _exit(2);
        if (is_youngest && count == WRITES) is_done = 1;
    }
    return NULL;
}

static void run(void) {
    pthread_t threads[THREADS];
    is_done = 0;
    for (long index = 0; index < THREADS; index++)
        if (pthread_create(&threads[index], NULL, write_on, (void *)(long)(index == THREADS - 1))) _exit(2);
    for (int index = 0; index < THREADS; index++) pthread_join(threads[index], NULL);
}

int main(void) {
    sigset_t blocked;
    alarm(25);
    sink = open("/dev/null", O_WRONLY);
    pthread_barrier_init(&start, NULL, THREADS);
    run();
    sigemptyset(&blocked), sigaddset(&blocked, SIGUSR1), sigprocmask(SIG_BLOCK, &blocked, NULL);
    kill(getpid(), SIGUSR1);
    run();
    puts("the youngest thread got its turns");
    return 0;
}
