// A process that ends does not wait for a socket with SO_LINGER. But if one of its threads was in a write, the keeper had the last
// descriptor, and the whole job stood still while that lingered.
//
// $ roam run
// $ roam run --on n1
//
// A child ends while its second thread is in a write to a socket that lingers and that nobody reads. Its parent then makes another.
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { LINGER_SECONDS = 20 };

static char bytes[4 << 20];
static int sending;

static void *send_all(void *unused) {
    return (void *)write(sending, bytes, sizeof bytes);
}

int main(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listening = socket(AF_INET, SOCK_STREAM, 0), status;
    sending = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listening, SOL_SOCKET, SO_RCVBUF, &(int){4096}, sizeof(int));
    setsockopt(sending, SOL_SOCKET, SO_SNDBUF, &(int){100000}, sizeof(int));
    setsockopt(sending, SOL_SOCKET, SO_LINGER, &(struct linger){1, LINGER_SECONDS}, sizeof(struct linger));
    if (bind(listening, &address, sizeof address) || listen(listening, 1)) return 2;
    if (getsockname(listening, &address, &(socklen_t){sizeof address}) || connect(sending, &address, sizeof address)) return 2;
    int receiving = accept(listening, NULL, NULL), go[2];
    if (pipe(go)) return 2;

    if (fork() == 0) {
        pthread_t writer;
        if (pthread_create(&writer, NULL, send_all, NULL) || read(go[0], bytes, 1) != 1) _exit(2);
        // Away, only a close makes the keeper take a duplicate.
        _exit(close(sending));
    }
    close(sending);
    poll(&(struct pollfd){receiving, POLLIN}, 1, -1);
    time_t start = time(NULL);
    if (write(go[1], "", 1) != 1 || wait(&status) < 0 || status != 0) return 2;
    if (fork() == 0) _exit(0);
    wait(NULL);
    printf("two children took %ld s to end\n", time(NULL) - start);
    return time(NULL) - start >= LINGER_SECONDS / 2;
}
