// Prints how many milliseconds it takes to copy memory over bare TCP into memory that is ready for it.
//   bare_copy MB           receives, again and again
//   bare_copy MB ADDRESS   connects to that, sends, and waits to hear that all has come
#include "work.h"
#include <arpa/inet.h>
#include <time.h>

enum { PORT = 4001 };

int main(int argc, char **argv) {
    if (argc < 2) errx(2, "expected MB [ADDRESS]");
    uint64_t seed = 1;
    Table table = random_table(atol(argv[1]), &seed);
    ssize_t size = table.count * sizeof *table.words;
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (argc == 3) {
        struct timespec start, end;
        inet_aton(argv[2], &address.sin_addr);
        clock_gettime(CLOCK_MONOTONIC, &start);
        if (connect(fd, (void *)&address, sizeof address) < 0) err(1, "connect");
        if (write(fd, table.words, size) != size || read(fd, &seed, 1) != 1) err(1, "send");
        clock_gettime(CLOCK_MONOTONIC, &end);
        printf("%.2f\n", (end.tv_sec - start.tv_sec) * 1e3 + (end.tv_nsec - start.tv_nsec) / 1e6);
        return 0;
    }
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(fd, (void *)&address, sizeof address) < 0 || listen(fd, 1) < 0) err(1, "listen");
    dprintf(STDOUT_FILENO, "listening\n");
    for (int peer; (peer = accept(fd, NULL, NULL)) >= 0; close(peer))
        if (recv(peer, table.words, size, MSG_WAITALL) != size || write(peer, "", 1) != 1) err(1, "receive");
}
