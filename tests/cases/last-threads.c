// Children end in each way that involves a second thread, or are killed between stops. Each can be reaped, with its status, as soon as its pidfd is readable.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ENDS_ALL, EXECS, OUTLIVES_FIRST, EXECS_AFTER_FIRST, IS_KILLED, WAYS, ROUNDS = 20 * WAYS };

static pthread_t first;

static void *second(void *argument) {
    long way = (long)argument;
    if (way == OUTLIVES_FIRST || way == EXECS_AFTER_FIRST) pthread_join(first, NULL);
    if (way == EXECS || way == EXECS_AFTER_FIRST) execl("/bin/sh", "sh", "-c", "exit 7", NULL);
    while (way == IS_KILLED) pause();
    _exit(7);
}

static void live(long way) {
    first = pthread_self();
    if (pthread_create(&(pthread_t){0}, NULL, second, (void *)way)) _exit(2);
    if (way == OUTLIVES_FIRST || way == EXECS_AFTER_FIRST) syscall(SYS_exit, 0);
    for (;;) poll(NULL, 0, 1);
}

int main(void) {
    int wrong = 0;
    for (int round = 0; round < ROUNDS; round++) {
        int status = 0, way = round % WAYS;
        pid_t child = fork();
        if (child == 0) live(way);
        struct pollfd ended = {syscall(SYS_pidfd_open, child, 0), POLLIN};
        if (way == IS_KILLED && (usleep(rand() % 5000) || kill(child, SIGKILL))) return 2;
        if (poll(&ended, 1, -1) != 1 || close(ended.fd)) return 2;
        wrong += waitpid(child, &status, WNOHANG) != child || status != (way == IS_KILLED ? SIGKILL : W_EXITCODE(7, 0));
    }
    printf("%d of %d children could not be reaped yet, or had a wrong status\n", wrong, ROUNDS);
    return wrong != 0;
}
