// Twenty workers each begin a write of 12 MB, to a pipe or a socket. Only then does their parent do something with each: it reads
// all, reads two in step, closes its end, or sends a signal. Exits 0 if every byte and every result is right.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { LEN = (12 << 20) + 123, WORKERS = 20 };
enum { PLAIN, VECTORS, SOCKET, THREADED, CLOSED, HANDLED, KILLED, IGNORED, IN_STEP, ITS_TWIN, WAYS };

static int ends[WORKERS];
static long taken[WORKERS];

static unsigned char byte_at(int worker, long at) {
    return (at + worker) % 251 + 1;
}

static void handle(int signal) {}

static void *idle(void *unused) {
    for (;;)
        pause();
}

// A write that the reader or a handler has ended is short. Its length goes to `report`.
static int work(int worker, int to, int report) {
    int way = worker % WAYS;
    unsigned char *bytes = malloc(LEN);
    for (long at = 0; at < LEN; at++)
        bytes[at] = byte_at(worker, at);
    struct iovec parts[] = {{bytes, 5}, {bytes + 5, 7 << 20}, {bytes + 5 + (7 << 20), LEN - 5 - (7 << 20)}};
    pthread_t thread;
    if (way == THREADED)
        pthread_create(&thread, NULL, idle, NULL);
    signal(SIGPIPE, SIG_IGN);
    signal(SIGUSR1, handle);
    long done = way == VECTORS ? writev(to, parts, 3) : way == SOCKET ? send(to, bytes, LEN, 0) : write(to, bytes, LEN);
    if (way == HANDLED)
        return write(report, &done, sizeof done) != sizeof done;
    return way == CLOSED ? done <= 0 || done >= LEN : done != LEN;
}

// Reads up to that length, or to the end. Returns false at a wrong byte.
static int take(int worker, long up_to) {
    static unsigned char bytes[1 << 16];
    for (long len = 1, left; (left = up_to - taken[worker]) > 0 && len > 0;) {
        len = read(ends[worker], bytes, left < sizeof bytes ? left : sizeof bytes);
        for (long at = 0; at < len; at++)
            if (bytes[at] != byte_at(worker, taken[worker]++))
                return 0;
    }
    return 1;
}

int main(void) {
    pid_t pids[WORKERS];
    int reports[2], wrong = 0;
    if (pipe(reports))
        return 2;
    for (int worker = 0; worker < WORKERS; worker++) {
        int pair[2];
        if (worker % WAYS == SOCKET ? socketpair(AF_UNIX, SOCK_STREAM, 0, pair) : pipe(pair))
            return 2;
        ends[worker] = pair[0];
        if ((pids[worker] = fork()) == 0) {
            for (int other = 0; other <= worker; other++)
                close(ends[other]);
            _exit(work(worker, pair[1], reports[1]));
        }
        close(pair[1]);
        poll(&(struct pollfd){pair[0], POLLIN}, 1, -1);
    }
    for (int worker = 0; worker < WORKERS; worker++) {
        int way = worker % WAYS, status, is_right = take(worker, worker < WAYS ? 1000 : 5 << 20);
        long expected = LEN;
        if (way == CLOSED)
            close(ends[worker]);
        if (way == HANDLED || way == KILLED)
            kill(pids[worker], way == HANDLED ? SIGUSR1 : SIGTERM);
        if (way == HANDLED)
            is_right &= read(reports[0], &expected, sizeof expected) == sizeof expected && expected < LEN;
        if (way == IGNORED)
            is_right &= kill(pids[worker], SIGWINCH) == 0;
        for (long up_to = 0; way == IN_STEP && up_to < LEN; up_to += 100000)
            is_right &= take(worker, up_to) && take(worker + 1, up_to);
        if (way != CLOSED && way != KILLED)
            is_right &= take(worker, 2 * LEN) && taken[worker] == expected;
        if (waitpid(pids[worker], &status, 0) < 0 || status != (way == KILLED ? SIGTERM : 0) || !is_right)
            wrong = printf("worker %d ended with %#x after %ld bytes; ", worker, status, taken[worker]);
    }
    return wrong != 0;
}
