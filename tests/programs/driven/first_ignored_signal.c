// The first ignored signal that a threaded process gets does not cut a call short, even if another thread is the one to take it.
#include "check.h"

#include <arpa/inet.h>
#include <sys/socket.h>

enum { LARGE_WRITE, SMALL_WRITES, INHERITED_TIMEOUT, KINDS };

static char bytes[1 << 20];
static int ends[2], ready[2];

// A thread looks for signals whenever it changes its mask.
static void *look_for_signals(void *argument UNUSED) {
    for (;;) change_mask(SIG_BLOCK, SIGUSR1), change_mask(SIG_UNBLOCK, SIGUSR1);
    return NULL;
}

static int listen_on_loopback(struct sockaddr_in *address) {
    int listener = OK(socket(AF_INET, SOCK_STREAM, 0));
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    OK(setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &(int){4096}, sizeof(int)));
    OK(bind(listener, (struct sockaddr *)address, sizeof *address));
    OK(getsockname(listener, (struct sockaddr *)address, &(socklen_t){sizeof *address}));
    OK(listen(listener, 1));
    return listener;
}

static void block_in_call(int kind, struct sockaddr_in *address) {
    start_thread(look_for_signals, 0);
    if (kind == SMALL_WRITES) {
        ends[1] = OK(socket(AF_INET, SOCK_STREAM, 0));
        OK(setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int)));
        OK(connect(ends[1], (struct sockaddr *)address, sizeof *address));
    }
    put(ready[1], "ready");
    if (kind == LARGE_WRITE) EQ(write(ends[1], bytes, sizeof bytes), sizeof bytes);
    if (kind == INHERITED_TIMEOUT) expect(ends[1], "x");
    for (int count = 0; kind == SMALL_WRITES && count < 12; count++) EQ(write(ends[1], bytes, 3001), 3001);
}

int main(void) {
    OK(pipe(ready));
    for (int round = 0; round < 8 * KINDS; round++) {
        int kind = round % KINDS, listener = -1;
        struct sockaddr_in address;
        if (kind == LARGE_WRITE) OK(pipe(ends));
        if (kind == SMALL_WRITES) listener = listen_on_loopback(&address);
        if (kind == INHERITED_TIMEOUT) {
            OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
            OK(setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 600}, sizeof(struct timeval)));
        }
        pid_t child = IN_CHILD(block_in_call(kind, &address));
        expect(ready[0], "ready");
        if (kind == SMALL_WRITES) ends[0] = OK(accept(listener, NULL, NULL)), ends[1] = listener;
        OK(close(ends[1]));
        sleep_for(10 * MS);
        OK(kill(child, SIGWINCH));
        sleep_for(2 * MS);
        if (kind == INHERITED_TIMEOUT) send(ends[0], "x", 1, MSG_NOSIGNAL);
        while (read(ends[0], bytes, sizeof bytes) > 0) continue;
        reap(child);
        OK(close(ends[0]));
    }
    return passed();
}
