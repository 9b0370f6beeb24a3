// Prints the median time of one round trip, and the time that the slowest 1% exceed, in microseconds.
//   round_trip write     a write of 64 bytes to a file
//   round_trip fcntl     a call that only the deputy can make
//   round_trip ADDRESS   64 bytes over bare TCP to `round_trip echo` at that address, and back
#include "work.h"
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <string.h>
#include <time.h>

enum { PORT = 4000, TRIPS = 20000 };

static char message[64];

static void send_message(int fd) {
    if (write(fd, message, sizeof message) != sizeof message) err(1, "write");
}

static void ask_flags(int fd) {
    if (fcntl(fd, F_GETFL) < 0) err(1, "fcntl");
}

static void exchange(int fd) {
    send_message(fd);
    if (recv(fd, message, sizeof message, MSG_WAITALL) != sizeof message) err(1, "receive");
}

static int compare(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void time_trips(void (*trip)(int), int fd) {
    static double times[TRIPS];
    for (int i = 0; i < TRIPS; i++) {
        struct timespec start, end;
        clock_gettime(CLOCK_MONOTONIC, &start);
        trip(fd);
        clock_gettime(CLOCK_MONOTONIC, &end);
        times[i] = (end.tv_sec - start.tv_sec) * 1e6 + (end.tv_nsec - start.tv_nsec) / 1e3;
    }
    qsort(times, TRIPS, sizeof *times, compare);
    printf("%.2f %.2f\n", times[TRIPS / 2], times[TRIPS - TRIPS / 100]);
}

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "expected write, fcntl, echo or an address");
    if (strcmp(argv[1], "write") == 0) return time_trips(send_message, open_results()), 0;
    if (strcmp(argv[1], "fcntl") == 0) return time_trips(ask_flags, open_results()), 0;

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (inet_aton(argv[1], &address.sin_addr)) {
        if (connect(fd, (void *)&address, sizeof address) < 0) err(1, "connect");
        return time_trips(exchange, fd), 0;
    }
    if (bind(fd, (void *)&address, sizeof address) < 0 || listen(fd, 1) < 0) err(1, "listen");
    dprintf(STDOUT_FILENO, "listening\n");
    for (fd = accept(fd, NULL, NULL); recv(fd, message, sizeof message, MSG_WAITALL) > 0;) send_message(fd);
}
