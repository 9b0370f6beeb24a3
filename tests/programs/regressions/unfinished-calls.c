// A signal that a program ignores has no effect on its calls. Under roam, even with no move at all, the end of a child cuts
// these calls short, or is returned by them: recvmsg with MSG_WAITALL and a control buffer, sendmmsg on a stream, a sleep on
// a CPU clock, and sigtimedwait.
//
// $ roam run
// $ roam run --on n1
//
// Makes each call while a child ends. No signal has a handler, and none is blocked.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define LATER(milliseconds, action)      \
    if (fork() == 0) {                   \
        usleep((milliseconds) * 1000);   \
        action;                          \
        _exit(0);                        \
    }

static char bytes[1 << 20];
static int ends[2], wrong;

static void judge(const char *what, long seen, long right) {
    if (seen != right)
        printf("%s%s %ld, not %ld", wrong++ ? ", " : "", what, seen, right);
    while (wait(NULL) > 0)
        continue;
}

static double cpu_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *compute_later(void *unused) {
    usleep(1000000);
    for (;;)
        continue;
}

int main(void) {
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends))
        return 2;
    LATER(100, send(ends[1], bytes, 100, 0); usleep(200000));
    LATER(800, send(ends[1], bytes, 100, 0));
    char control[64];
    struct iovec part = {bytes, 200};
    struct msghdr message = {.msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    judge("recvmsg gave", recvmsg(ends[0], &message, MSG_WAITALL), 200);

    part.iov_len = sizeof bytes;
    struct mmsghdr large = {.msg_hdr = {.msg_iov = &part, .msg_iovlen = 1}};
    LATER(300, );
    LATER(800, while (recv(ends[1], bytes, sizeof bytes, 0) > 0) continue);
    sendmmsg(ends[0], &large, 1, 0);
    shutdown(ends[0], SHUT_WR);
    judge("sendmmsg sent", large.msg_len, sizeof bytes);

    sigset_t children;
    sigemptyset(&children);
    sigaddset(&children, SIGCHLD);
    LATER(300, );
    judge("sigtimedwait gave", sigtimedwait(&children, NULL, &(struct timespec){.tv_sec = 1}), -1);

    LATER(600, );
    if (pthread_create(&(pthread_t){0}, NULL, compute_later, NULL))
        return 2;
    double start = cpu_seconds();
    clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, 0, &(struct timespec){.tv_nsec = 500000000}, NULL);
    long milliseconds = (cpu_seconds() - start) * 1000;
    judge("a sleep for CPU time lasted ms:", milliseconds < 490 ? milliseconds : 500, 500);

    puts(wrong ? "" : "all four calls ran their course");
    return wrong != 0;
}
