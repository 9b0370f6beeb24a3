// Expected to fail.
// Known issue (answer, rare): A second signal for a thread in a call that cannot be resumed is dropped along with an old, ignored one.
// A thread raises an ignored SIGPIPE, and waits in a `recvmsg`. Another sets a handler and sends it a second one, which it handles.
// $ roam run
#include "../check.h"
#include "asleep.h"
#include <sys/socket.h>

static int broken[2], pair[2];
static _Atomic pid_t receiver;

static void *write_and_receive(void *unused) {
    char bytes[4];
    FAILS(write(broken[1], "x", 1), EPIPE);
    receiver = gettid();
    recvmsg(pair[0], &(struct msghdr){.msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1}, MSG_WAITALL);
    return unused;
}

int main(void) {
    signal(SIGPIPE, SIG_IGN);
    OK(pipe(broken));
    OK(close(broken[0]));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    put(pair[1], "ab");
    pthread_t thread = start_thread(write_and_receive, 0);
    while (!receiver || !is_asleep_in(receiver, SYS_recvmsg)) sleep_for(10 * MS);
    handle(SIGPIPE, count_signal, 0);
    EQ(pthread_kill(thread, SIGPIPE), 0);
    for (int look = 0; look < 100 && !handled; look++) sleep_for(10 * MS);
    put(pair[1], "cd");
    join(thread);
    printf("the handler ran %d times\n", handled);
    return handled != 1;
}
