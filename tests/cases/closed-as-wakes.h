// One thread waits on a pipe. Another wakes it in vain, and then gives the descriptor's number to another pipe.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "asleep.h"

#define ROUNDS 300

static int ends[2], other[2];
static _Atomic pid_t waiter_tid;

static void *transfer(void *call) {
    char byte = 0;
    waiter_tid = gettid();
    return (void *)syscall((long)call, ends[(long)call == SYS_write], &byte, 1L);
}

static int is_right(long call) {
    static char page[4096];
    int is_write = call == SYS_write, left;
    pthread_t waiter;
    void *result;
    if (pipe(ends) || pipe(other) || write(other[1], page, 1) != 1) _exit(2);
    if (is_write && (fcntl(ends[1], F_SETPIPE_SZ, sizeof page) < 0 || write(ends[1], page, sizeof page) < 0)) _exit(2);
    waiter_tid = 0;
    if (pthread_create(&waiter, NULL, transfer, (void *)call)) _exit(2);
    while (!is_asleep_in(waiter_tid, call)) usleep(1000);
    pthread_kill(waiter, SIGWINCH);
    dup2(other[is_write], ends[is_write]);
    long woken = is_write ? read(ends[0], page, sizeof page) : write(ends[1], page, 1);
    pthread_join(waiter, &result);
    if (ioctl(other[0], FIONREAD, &left)) _exit(2);
    for (int end = 0; end < 2; end++) close(ends[end]), close(other[end]);
    return woken > 0 && (long)result == 1 && left == 1;
}

static int judge(long call) {
    int wrong = 0;
    signal(SIGPIPE, SIG_IGN);
    for (int round = 0; round < ROUNDS; round++) wrong += !is_right(call);
    printf("%d of %d calls went on with the other pipe\n", wrong, ROUNDS);
    return wrong != 0;
}
