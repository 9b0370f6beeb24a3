// Keeps the link full and, by turns with the guests, one core busy, outside roam, until it is killed.
//
//   hog ADDRESS     sends to the hog at ADDRESS; prints the bytes received so far, once a second
#include <arpa/inet.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { PORT = 7700, STREAMS = 4 };

static struct sockaddr_in peer;
static atomic_ulong received;

// Guests get next to nothing beside it, so it leaves the core to them for every other half minute.
static void *spin(void *unused) {
    for (time_t start = time(NULL);;)
        if ((time(NULL) - start) / 30 % 2 == 0) usleep(100000);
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
    if (count != 2 || !inet_pton(AF_INET, words[1], &peer.sin_addr)) return 122;
    pthread_t thread;
    pthread_create(&thread, NULL, spin, NULL);
    for (int i = 0; i < STREAMS; i++) {
        pthread_create(&thread, NULL, pour, NULL);
        pthread_create(&thread, NULL, drain, &listener);
    }
    for (;; sleep(1)) dprintf(1, "%lu\n", received);
}
