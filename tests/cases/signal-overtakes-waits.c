// A child says that it is ready, and enters a call unless its handler has run. Its parent answers by SIGUSR2.
// A call that would block has to end. One that would not, or that is restarted, must never fail with EINTR.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum Kind { POLL, SELECT, EPOLL, PAUSE, SLEEP, WAIT, READ, READY_POLL, READY_READ, FILE_READ, RESTARTED, MASKED, JUMP, KINDS };
static const char *const NAMES[] = {"poll", "select", "epoll_wait", "pause", "nanosleep", "waitpid", "read", "ready poll",
                                    "ready read", "file read", "restarted read", "masked ppoll", "poll after a jump"};
enum { SLEPT = 1, WRONG = 3, TOLERATED = 2, PATIENCE_S = 2 };
static volatile sig_atomic_t is_told;
static int kind, empty[2], full[2];
static sigjmp_buf start;

static void on_signal(int signal) {
    is_told = signal;
    if (kind == RESTARTED && write(empty[1], "x", 1) != 1) _exit(2);
    if (kind == JUMP) siglongjmp(start, 1);
}

static void on_alarm(int signal) { _exit(is_told ? SLEPT : 2); }

static int call(int descriptor) {
    char byte;
    sigset_t mask;
    sigemptyset(&mask), sigaddset(&mask, SIGUSR2);
    struct pollfd wanted = {.fd = descriptor, .events = POLLIN};
    struct timespec brief = {0, 1000000}, endless = {60, 0};
    if (is_told && kind != JUMP) return 0;
    switch (kind) {
    case POLL: return poll(&wanted, 1, 60000);
    case SELECT: return select(0, NULL, NULL, NULL, NULL);
    case EPOLL: return epoll_wait(descriptor, &(struct epoll_event){0}, 1, -1);
    case PAUSE: return pause();
    case SLEEP: return nanosleep(&endless, &endless) < 0 && endless.tv_sec > 50 ? -1 : 0;
    case WAIT: return waitpid(-1, NULL, 0);
    case READY_POLL: return poll(&wanted, 1, -1);
    case MASKED: return ppoll(&wanted, 1, &brief, &mask);
    case JUMP: return poll(NULL, 0, 1);
    default: return read(descriptor, &byte, 1);
    }
}

static int child(int ready, int round) {
    static char bytes[60000];
    if (pipe(empty) || pipe(full) || write(full[1], bytes, sizeof bytes) < 0) return 2;
    if (kind == WAIT && fork() == 0) _exit(close(empty[1]) || read(empty[0], bytes, 1));
    int descriptor = kind == EPOLL ? epoll_create1(0) : kind == FILE_READ ? open("/bin/sh", O_RDONLY)
                     : kind == READY_POLL || kind == READY_READ ? full[0] : empty[0];
    sigaction(SIGUSR2, &(struct sigaction){.sa_handler = on_signal, .sa_flags = kind == RESTARTED ? SA_RESTART : 0}, NULL);
    signal(SIGALRM, on_alarm);
    if (!sigsetjmp(start, 1)) {
        alarm(PATIENCE_S * (kind < READY_POLL ? 1 : 10));
        if (write(ready, bytes, 1) != 1) return 2;
        // The parent has its turn during some of these calls.
        for (int calls = round % 4; calls > 0; calls--) getpgrp();
    }
    // After a jump the same call is made at the same place, and nothing cuts it short.
    do {
        int result = call(descriptor);
        if (result < 0 && (errno != EINTR || kind >= READY_POLL || !is_told)) return WRONG;
    } while (!is_told && (kind != READY_READ || ++round % 50000));
    return 0;
}

int main(int count, char **arguments) {
    int ready[2], status, is_wrong = 0, rounds = atoi(arguments[1]);
    char byte;
    if (pipe(ready)) return 2;
    for (kind = 0; kind < KINDS && !is_wrong; kind++) {
        int slept = 0, wrong = 0;
        for (int round = 0; round < rounds && slept <= TOLERATED && !wrong; round++) {
            pid_t pid = fork();
            if (pid == 0) _exit(child(ready[1], round));
            if (pid < 0 || read(ready[0], &byte, 1) != 1 || kill(pid, SIGUSR2) || waitpid(pid, &status, 0) < 0) return 2;
            slept += status == SLEPT << 8;
            wrong += status == WRONG << 8;
        }
        if (slept || wrong) printf("%s: %d slept through the signal, %d failed; ", NAMES[kind], slept, wrong);
        is_wrong = slept > TOLERATED || wrong;
    }
    puts(is_wrong ? "that is wrong" : "the calls ended as they do natively");
    return is_wrong;
}
