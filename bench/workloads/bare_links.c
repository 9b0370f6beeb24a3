// bare_links LINKS HOME_CORES: what the kernel alone takes for appends that come one to a message, with no encryption and nothing
// to check. Home has the first of the cores that this may use, and the senders the rest. Prints the appends a second.
#include "work.h"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <time.h>

enum { APPENDS = 400000, RECORD = 64, ANSWER = 8 };

static char bytes[RECORD];

static void put(int to, int length) {
    if (write(to, bytes, length) != length) err(1, "write");
}

static void take(int from, int length) {
    if (recv(from, bytes, length, MSG_WAITALL) != length) err(1, "receive");
}

static void play(int is_home, const int *links, int count, int first, int step) {
    int file = open(".", O_TMPFILE | O_WRONLY | O_APPEND, 0600), rounds = APPENDS / count;
    for (int round = 0; round < rounds + !is_home; round++)
        for (int i = first; i < count; i += step) {
            if (is_home) take(links[i], RECORD), put(file, RECORD), put(links[i], ANSWER);
            if (!is_home && round > 0) take(links[i], ANSWER);
            if (!is_home && round < rounds) put(links[i], RECORD);
        }
    _exit(0);
}

int main(int argc, char **argv) {
    if (argc != 3) errx(2, "expected LINKS HOME_CORES");
    int count = atoi(argv[1]), home_cores = atoi(argv[2]), near[count], far[count];
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) < 0 || listen(listener, 1) < 0) err(1, "listen");
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    for (int i = 0; i < count; i++) {
        if (connect(far[i] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address) < 0) err(1, "connect");
        setsockopt(near[i] = accept(listener, NULL, NULL), IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        setsockopt(far[i], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    }

    cpu_set_t cores, one;
    sched_getaffinity(0, sizeof cores, &cores);
    int senders = CPU_COUNT(&cores) - home_cores, started = 0;
    if (senders < 1) errx(2, "no core is left for the senders");
    struct timespec start, end;
    clock_gettime(CLOCK_MONOTONIC, &start);
    for (int core = 0; core < CPU_SETSIZE; started += CPU_ISSET(core, &cores), core++) {
        if (!CPU_ISSET(core, &cores) || fork() != 0) continue;
        CPU_ZERO(&one);
        CPU_SET(core, &one);
        sched_setaffinity(0, sizeof one, &one);
        started < home_cores ? play(1, near, count, started, home_cores) : play(0, far, count, started - home_cores, senders);
    }
    while (started-- > 0) reap();
    clock_gettime(CLOCK_MONOTONIC, &end);
    printf("%.0f\n", APPENDS / count * count / (end.tv_sec - start.tv_sec + (end.tv_nsec - start.tv_nsec) / 1e9));
}
