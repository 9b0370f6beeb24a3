// A blocked read keeps its file when another thread closes or replaces the descriptor, and an ignored signal then wakes it. It ends
// as it would natively: when bytes come, when the writer has gone, or when a handler runs. So does a small write to a full pipe.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 50
//
// One thread waits on a pipe, a named pipe or a socket. Another takes the descriptor away, wakes it in vain, and then ends its wait.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "asleep.h"

enum { PIPE, NAMED_PIPE, SOCKET, KINDS };
enum { BYTES, WRITER_GONE, HANDLER, ENDINGS };
enum { REPLACE, CLOSE, CLOSE_RANGE, WAYS };

static int ends[2], other[2];
static _Atomic pid_t waiter_tid;
static char got[1 << 16];

static void handle(int signal) {}

static void *transfer(void *call) {
    struct iovec parts[] = {{got, 1}, {got + 1, 2}};
    waiter_tid = gettid();
    long result = (long)call == SYS_write ? write(ends[1], "w", 1)
                : (long)call == SYS_readv ? readv(ends[0], parts, 2)
                                          : syscall((long)call, ends[0], got, 3L, 0L, NULL, NULL);
    return (void *)(result < 0 ? -errno : result);
}

static pthread_t disturb(long call, int descriptor, int way) {
    pthread_t waiter;
    waiter_tid = 0;
    if (pthread_create(&waiter, NULL, transfer, (void *)call)) _exit(2);
    while (!is_asleep_in(waiter_tid, call)) usleep(1000);
    if (way == REPLACE) dup2(other[call == SYS_write], descriptor);
    else if (way == CLOSE) close(descriptor);
    else syscall(SYS_close_range, descriptor, descriptor, 0);
    pthread_kill(waiter, SIGWINCH);
    usleep(60000);
    return waiter;
}

static int open_ends(int kind) {
    if (kind == PIPE) return pipe(ends);
    if (kind == SOCKET) return socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (mkfifo("named", 0600)) return -1;
    ends[0] = open("named", O_RDONLY | O_NONBLOCK), ends[1] = open("named", O_WRONLY);
    return fcntl(ends[0], F_SETFL, 0) || unlink("named");
}

static int is_read_right(int kind, int ending, int way) {
    void *result;
    if (open_ends(kind)) _exit(2);
    memset(got, 0, 5);
    long call = kind == SOCKET && way == CLOSE ? SYS_recvfrom : ending == way ? SYS_readv : SYS_read;
    pthread_t reader = disturb(call, ends[0], way);
    if (ending == BYTES && write(ends[1], "1234", 4) != 4) return 0;
    if (ending == WRITER_GONE) close(ends[1]);
    if (ending == HANDLER) pthread_kill(reader, SIGUSR1);
    pthread_join(reader, &result);
    // The read had the last reference to its end.
    int is_let_go = ending == WRITER_GONE || (write(ends[1], "5", 1) == -1 && close(ends[1]) == 0);
    if (way == REPLACE) close(ends[0]);
    return is_let_go && (long)result == (ending == BYTES ? 3 : ending == HANDLER ? -EINTR : 0) && !strcmp(got, ending == BYTES ? "123" : "");
}

static int is_write_right(int way) {
    void *result;
    if (pipe(ends) || fcntl(ends[1], F_SETPIPE_SZ, 4096) != 4096 || write(ends[1], got, 4096) != 4096) _exit(2);
    pthread_t writer = disturb(SYS_write, ends[1], way);
    long len = 0;
    for (long part; (part = read(ends[0], got, sizeof got)) > 0;) len += part;
    pthread_join(writer, &result);
    close(ends[0]);
    return (long)result == 1 && len == 4097 && (way != REPLACE || close(ends[1]) == 0);
}

int main(void) {
    int wrong = 0, round = 0;
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle}, NULL);
    signal(SIGPIPE, SIG_IGN);
    if (pipe(other) || write(other[1], got, 100) != 100) return 2;
    for (int way = 0; way < WAYS; way++) {
        for (int each = 0; each < KINDS * ENDINGS; each++) wrong |= !is_read_right(each / ENDINGS, each % ENDINGS, way) << round++;
        wrong |= !is_write_right(way) << round++;
    }
    printf("the rounds that ended wrongly, as bits: %#x\n", wrong);
    return wrong != 0;
}
