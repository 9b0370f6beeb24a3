// Keeps the link full and, with `spin`, one core busy, outside roam, until it is killed.
//
//   hog ADDRESS spin|rest     sends to the hog at ADDRESS; prints the bytes received so far, once a second
#include <arpa/inet.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { PORT = 7700, STREAMS = 4 };

static struct sockaddr_in peer;
static atomic_ulong received;

static void *spin(void *unused) {
    for (;;) __asm__ volatile("");
    return unused;
}

static void *pour(void *unused) {
    static const char bytes[1 << 16];
    for (;; usleep(100000)) {
        int stream = socket(AF_INET, SOCK_STREAM, 0);
        if (!connect(stream, (void *)&peer, sizeof peer))
            while (send(stream, bytes, sizeof bytes, MSG_NOSIGNAL) > 0) {}
        close(stream);
    }
    return unused;
}

static void *drain(void *listener) {
    char bytes[1 << 16];
    for (;;) {
        int stream = accept(*(int *)listener, NULL, NULL);
        for (ssize_t count; (count = read(stream, bytes, sizeof bytes)) > 0;) received += count;
        close(stream);
    }
    return NULL;
}

int main(int count, char **words) {
    peer = (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(PORT)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&peer, sizeof peer) || listen(listener, STREAMS)) return perror("listen"), 1;
    if (count != 3 || !inet_pton(AF_INET, words[1], &peer.sin_addr)) return 122;
    pthread_t thread;
    if (!strcmp(words[2], "spin")) pthread_create(&thread, NULL, spin, NULL);
    for (int i = 0; i < STREAMS; i++) {
        pthread_create(&thread, NULL, pour, NULL);
        pthread_create(&thread, NULL, drain, &listener);
    }
    for (;; sleep(1)) dprintf(1, "%lu\n", received);
}
