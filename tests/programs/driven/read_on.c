// Opens a file where it starts, and for each line of input reads on in it, by turns with a partner if it has one.
//   read_on alone | forked | inherited | sent | received | duplicated
#include "records.h"

enum { EACH = 1000 };

static int orders[2], answers[2];

static void serve(int fd) {
    close(orders[1]);
    for (long record; read(orders[0], &record, 1) == 1;) record = next_record(fd), OK(write(answers[1], &record, 8));
}

int main(int argc UNUSED, char **argv) {
    int fd, copy = -1, pair[2];
    char way = argv[1][0];
    write_records();
    OK(pipe(orders)), OK(pipe(answers));
    if (way == 's' || way == 'r') {
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
        IN_CHILD(serve(pass_descriptor(pair[1], way == 's' ? -1 : OK(open("records", O_RDONLY)))));
        fd = pass_descriptor(pair[0], way == 's' ? OK(open("records", O_RDONLY)) : -1);
        close(pair[0]), close(pair[1]);
    } else {
        fd = OK(open("records", O_RDONLY));
        if (way == 'd') copy = OK(dup(fd));
        if (way == 'f') IN_CHILD(serve(fd));
        if (way == 'i' && OK(fork()) > 0) return serve(fd), 0;
    }
    long next = 0;
    expect_records(fd, next++, 1);
    dprintf(1, "ready %d\n", getpid());
    for (char line; read(0, &line, 1) == 1; dprintf(1, "%ld\n", next)) {
        for (int turn = 0; turn < 2; turn++) {
            expect_records(fd, next, EACH), next += EACH;
            if (way == 'd') expect_records(copy, next++, 1);
            else if (way != 'a') put(orders[1], "?"), expect_records(answers[0], next++, 1);
        }
    }
}
