// A blocked `accept` keeps its socket, even if another thread closes the descriptor. Neither an ignored signal nor a move may have it
// look the number up again.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 20
//
// One thread waits for a connection. Another closes the descriptor, wakes it in vain, and connects.
#include <pthread.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include "asleep.h"

static _Atomic pid_t acceptor_tid;

static void *take_connection(void *listener) {
    acceptor_tid = gettid();
    return (void *)(long)accept((long)listener, NULL, NULL);
}

int main(void) {
    struct sockaddr_un name = {AF_UNIX, "\0closed-in-accept"};
    long listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
    pthread_t acceptor;
    void *accepted;
    if (bind(listener, &name, sizeof name) || listen(listener, 1)) return 2;
    if (pthread_create(&acceptor, NULL, take_connection, (void *)listener)) return 2;
    while (!is_asleep_in(acceptor_tid, SYS_accept)) usleep(1000);
    close(listener);
    pthread_kill(acceptor, SIGWINCH);
    usleep(200000);
    int is_refused = connect(client, &name, sizeof name) != 0;
    pthread_join(acceptor, &accepted);
    printf("the accept %s, and the connection was %s\n", (long)accepted < 0 ? "failed" : "succeeded", is_refused ? "refused" : "made");
    return is_refused || (long)accepted < 0;
}
