// Counts the signals that go to another thread than Linux chooses. With an argument, it waits for one from outside instead.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define ROUNDS 50

static atomic_int taker, idler;

static void note(int signal) { taker = gettid(); }

static int is_astray(int expected) {
    while (!taker) continue;
    return atomic_exchange(&taker, 0) != expected;
}

static void *idle(void *unused) {
    idler = gettid();
    for (;;) pause();
}

// The first thread's sleeps stop for the keeper, so the kernel often passes it over.
static void *queue_for_process(void *astray) {
    int count = 0;
    for (int round = 0; round < ROUNDS; round++) {
        usleep(round);
        sigqueue(getpid(), SIGRTMIN, (union sigval){0});
        count += is_astray(getpid());
    }
    return (void *)(long)count;
}

int main(int argc, char **argv) {
    int pid = getpid(), signals[] = {SIGUSR1, SIGUSR2, SIGRTMIN};
    for (int i = 0; i < 3; i++) sigaction(signals[i], &(struct sigaction){.sa_handler = note, .sa_flags = SA_NODEFER}, NULL);
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL);
    while (!idler) continue;
    usleep(100000);
    if (argc > 1) {
        printf("%d\n", idler), fflush(stdout);
        return is_astray(idler);
    }

    kill(idler, SIGUSR1);
    int killed = is_astray(idler);
    if (fork() == 0) _exit(syscall(SYS_rt_tgsigqueueinfo, pid, idler, SIGUSR2, &(siginfo_t){.si_code = SI_QUEUE}));
    int queued = is_astray(idler);
    wait(NULL);

    void *own;
    pthread_create(&thread, NULL, queue_for_process, NULL);
    while (pthread_tryjoin_np(thread, &own) != 0) usleep(1);
    printf("astray: %d of kill, %d of a thread's queue, %ld of the process's\n", killed, queued, (long)own);
    return killed || queued || own;
}
