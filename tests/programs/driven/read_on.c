// Opens a file where it starts, and for each line of input reads on in it, by turns with a partner if it has one.
//   read_on alone | forked | inherited | sent | received | duplicated
#include "records.h"

enum { EACH = 1000 };

static int orders[2], answers[2];

static void serve(int fd) {
    close(orders[1]);
    for (long record; read(orders[0], &record, 1) == 1;) record = next_record(fd), OK(write(answers[1], &record, 8));
}

// Passes the file over a socket that was not there at the fork, and is gone afterwards.
static int meet(bool listens, bool sends) {
    struct sockaddr address = {AF_UNIX, "\0meeting"};
    int end = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    if (listens) {
        int listener = end;
        OK(bind(listener, &address, sizeof address)), OK(listen(listener, 1)), put(answers[1], "!");
        end = OK(accept(listener, NULL, NULL));
    } else {
        expect(answers[0], "!"), OK(connect(end, &address, sizeof address));
    }
    int fd = pass_descriptor(end, sends ? OK(open("records", O_RDONLY)) : -1);
    return close(end), fd;
}

int main(int argc UNUSED, char **argv) {
    int fd, copy = -1;
    char way = argv[1][0];
    write_records();
    OK(pipe(orders)), OK(pipe(answers));
    if (way == 's' || way == 'r') {
        IN_CHILD(serve(meet(true, way == 'r')));
        fd = meet(false, way == 's');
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
