// One link of a chain of bare TCP copies: the least that passing a file on and keeping it can cost.
//   bare_chain MB FOLDER KEPT_MB [NEXT]   receives, keeps the latest in a file without a name, and passes all on
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { PORT = 4001, PIECE = 256 << 10 }; // The port is that of bare_copy, which feeds the first link.

int main(int argc, char **argv) {
    if (argc < 4) errx(2, "expected MB FOLDER KEPT_MB [NEXT]");
    static char piece[PIECE];
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    int listener = socket(AF_INET, SOCK_STREAM, 0), next = socket(AF_INET, SOCK_STREAM, 0);
    int file = open(argv[2], O_TMPFILE | O_WRONLY, 0600), has_next = argc > 4;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(listener, (void *)&address, sizeof address) < 0 || listen(listener, 1) < 0) err(1, "listen");
    if (has_next && (!inet_aton(argv[4], &address.sin_addr) || connect(next, (void *)&address, sizeof address) < 0)) err(1, "connect");
    dprintf(STDOUT_FILENO, "listening\n");
    int feeder = accept(listener, NULL, NULL);
    for (long at = 0; at < atol(argv[1]) << 20; at += PIECE) {
        if (recv(feeder, piece, PIECE, MSG_WAITALL) != PIECE) err(1, "receive");
        if (pwrite(file, piece, PIECE, at % (atol(argv[3]) << 20)) != PIECE) err(1, "keep");
        if (has_next && write(next, piece, PIECE) != PIECE) err(1, "send");
    }
    if ((has_next && read(next, piece, 1) != 1) || write(feeder, "", 1) != 1) err(1, "confirm");
}
