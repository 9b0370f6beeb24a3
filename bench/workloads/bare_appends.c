// The plainest way to have 2,000 remote processes append at home: a TCP connection and a home process for each, with no
// encryption and nothing to catch. Prints the appends a second. Home has the first four cores, and the senders twelve more.
#include "work.h"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/resource.h>
#include <time.h>

enum { LINKS = 2000, APPENDS = 300, HOME_CORES = 4, SENDERS = 12, RECORD = 64, ANSWER = 8 };

static char bytes[RECORD];

static void put(int to, int length) {
    if (write(to, bytes, length) != length) err(1, "write");
}

static void take(int from, int length) {
    if (recv(from, bytes, length, MSG_WAITALL) != length) err(1, "receive");
}

// A machine that lacks these cores leaves the process where it is.
static void use_cores(int first, int count) {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    for (int core = first; core < first + count; core++) CPU_SET(core, &cores);
    sched_setaffinity(0, sizeof cores, &cores);
}

static void stand_in(int link) {
    use_cores(0, HOME_CORES);
    int file = open(".", O_TMPFILE | O_WRONLY | O_APPEND, 0600);
    put(link, ANSWER);
    for (int i = 0; i < APPENDS; i++) take(link, RECORD), put(file, RECORD), put(link, ANSWER);
    _exit(0);
}

static void send_all(const int *links, int first) {
    use_cores(HOME_CORES, SENDERS);
    for (int i = first; i < LINKS; i += SENDERS) put(links[i], RECORD);
    for (int left = APPENDS - 1; left >= 0; left--)
        for (int i = first; i < LINKS; i += SENDERS) {
            take(links[i], ANSWER);
            if (left > 0) put(links[i], RECORD);
        }
    _exit(0);
}

int main(void) {
    struct rlimit descriptors;
    getrlimit(RLIMIT_NOFILE, &descriptors);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){descriptors.rlim_max, descriptors.rlim_max});
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), links[LINKS];
    if (bind(listener, (void *)&address, sizeof address) < 0 || listen(listener, 1) < 0) err(1, "listen");
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    for (int i = 0; i < LINKS; i++) {
        if (connect(links[i] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address) < 0) err(1, "connect");
        int accepted = accept(listener, NULL, NULL);
        setsockopt(accepted, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        setsockopt(links[i], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        if (fork() == 0) stand_in(accepted);
        close(accepted);
        take(links[i], ANSWER);
    }

    struct timespec start, end;
    pid_t senders[SENDERS];
    clock_gettime(CLOCK_MONOTONIC, &start);
    for (int i = 0; i < SENDERS; i++)
        if ((senders[i] = fork()) == 0) send_all(links, i);
    for (int i = 0, status; i < SENDERS; i++)
        if (waitpid(senders[i], &status, 0) < 0 || status != 0) errx(1, "a sender failed");
    clock_gettime(CLOCK_MONOTONIC, &end);
    for (int i = 0; i < LINKS; i++) reap();
    printf("%.0f\n", LINKS * APPENDS / (end.tv_sec - start.tv_sec + (end.tv_nsec - start.tv_nsec) / 1e9));
}
