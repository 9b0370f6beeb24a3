// Says its PID, and then takes its input: by `splice` or `recvmmsg` if that is its argument, and otherwise by `read`.
// With the argument `threads` it has a second thread. It is small enough to be frozen for a whole move.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

static char ballast[160 << 10];

static void *idle(void *nothing) {
    while (pause()) {}
    return nothing;
}

int main(int count, char **words) {
    int ends[2], splices = count > 1 && !strcmp(words[1], "splice");
    if (getrandom(ballast, sizeof ballast, 0) < 0 || pipe(ends)) return 2;
    if (count > 1 && !strcmp(words[1], "threads") && pthread_create(&(pthread_t){0}, NULL, idle, NULL)) return 2;
    dprintf(1, "%d\n", getpid());
    struct mmsghdr message = {.msg_hdr = {.msg_iov = &(struct iovec){ballast, 16}, .msg_iovlen = 1}};
    if (count > 1 && !strcmp(words[1], "recvmmsg")) return recvmmsg(0, &message, 1, 0, NULL) < 0;
    while ((splices ? splice(0, NULL, ends[1], NULL, 16, 0) : read(0, ballast, 16)) > 0) {}
    return 0;
}
