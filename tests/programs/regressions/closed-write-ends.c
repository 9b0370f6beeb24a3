// A blocked write keeps its file when another thread gives the number to another pipe, and an ignored signal then wakes it. It ends
// as it would natively: when all has been read, when a handler runs, or when the reader has gone.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 50
//
// One thread writes to a pipe, a named pipe or a socket. Another replaces the descriptor, wakes it in vain, and checks what comes.
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { LEN = 1 << 20, FIRST_PART = LEN / 4 };
enum { PIPE, NAMED_PIPE, SOCKET, KINDS };
enum { ALL_READ, HANDLER, READER_GONE, ENDINGS };

static unsigned char sent[LEN], got[LEN + 1];
static int ends[2], strangers;
static volatile int broken_pipes;

static void handle(int signal) {
    broken_pipes += signal == SIGPIPE;
}

static void *send_all(void *is_vectored) {
    struct iovec parts[] = {{sent, LEN / 8}, {sent + LEN / 8, LEN - LEN / 8}};
    return (void *)(is_vectored ? writev(ends[1], parts, 2) : write(ends[1], sent, LEN));
}

// A socket also tells who has sent the bytes.
static long receive(void *into, long most) {
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(struct ucred))]; } control;
    struct msghdr message = {.msg_iov = &(struct iovec){into, most}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    long len = recvmsg(ends[0], &message, 0);
    if (len > 0) strangers += memcmp(CMSG_DATA(&control.header), &(struct ucred){getpid(), getuid(), getgid()}, sizeof(struct ucred)) != 0;
    return len < 0 ? read(ends[0], into, most) : len;
}

static long read_up_to(long done, long most) {
    for (long len; done < most && (len = receive(got + done, most - done)) > 0;) done += len;
    return done;
}

static int open_ends(int kind) {
    if (kind == PIPE) return pipe(ends);
    if (kind == SOCKET) return socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int));
    if (mkfifo("named", 0600)) return -1;
    ends[0] = open("named", O_RDONLY | O_NONBLOCK), ends[1] = open("named", O_WRONLY);
    return fcntl(ends[0], F_SETFL, 0) || unlink("named");
}

static int is_right(int kind, int ending) {
    int other[2];
    pthread_t writer;
    void *written;
    broken_pipes = 0;
    if (open_ends(kind) || pipe2(other, O_NONBLOCK)) _exit(2);
    if (pthread_create(&writer, NULL, send_all, (kind + ending) % 2 ? sent : NULL)) _exit(2);
    poll(&(struct pollfd){ends[0], POLLIN}, 1, -1);
    dup2(other[1], ends[1]);
    pthread_kill(writer, SIGWINCH);
    long len = read_up_to(0, FIRST_PART);
    if (ending == READER_GONE) close(ends[0]);
    if (ending == HANDLER) pthread_kill(writer, SIGUSR1);
    if (ending == ALL_READ) len = read_up_to(len, LEN);
    pthread_join(writer, &written);
    if (ending != READER_GONE) len = read_up_to(len, LEN + 1), close(ends[0]);
    int is_astray = read(other[0], &(char){0}, 1) != -1;
    close(ends[1]), close(other[0]), close(other[1]);
    return !is_astray && !strangers && len >= FIRST_PART && !memcmp(sent, got, len) && ((long)written == LEN) == (ending == ALL_READ) &&
           (ending == READER_GONE ? (long)written >= len : (long)written == len) &&
           broken_pipes == (ending == READER_GONE && kind != SOCKET);
}

int main(void) {
    int wrong = 0;
    signal(SIGUSR1, handle), signal(SIGPIPE, handle);
    for (int index = 0; index < LEN; index++) sent[index] = index % 251;
    for (int round = 0; round < KINDS * ENDINGS; round++) wrong |= !is_right(round / ENDINGS, round % ENDINGS) << round;
    printf("the rounds that ended wrongly, as bits: %#x\n", wrong);
    return wrong != 0;
}
