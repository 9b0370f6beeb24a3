// Calls that only a signal would cut short give their full count, however long they take.
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "check.h"

#define SIZE (2 * MB)
#define FILES 100
#define ENTRY 24

static char bytes[SIZE];

static void receive_slowly(int fd) {
    for (long got = 0; got < SIZE; got += SIZE / 8) {
        sleep_for(15 * MS);
        EQ(recv(fd, bytes + got, SIZE / 8, MSG_WAITALL), SIZE / 8);
    }
    CHECK(is_filled(bytes, SIZE, 1));
}

int main(void) {
    enter_scratch();
    int file = create_filled("f", SIZE, 1), ends[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t receiver = IN_CHILD(receive_slowly(ends[1]), receive_slowly(ends[1]));
    off_t offset = 0;
    EQ(sendfile(ends[0], file, &offset, 2 * SIZE), SIZE);
    EQ(offset, SIZE);
    EQ(sendfile(ends[0], file, NULL, SIZE), SIZE);
    reap(receiver);

    // It ends when the pipe is empty, although more was asked for and more could come.
    int stock[2];
    OK(pipe(stock));
    OK(fcntl(stock[1], F_SETPIPE_SZ, SIZE / 2));
    fill(bytes, SIZE, 1);
    receiver = IN_CHILD(receive_slowly(ends[1]));
    pid_t nuisance = pester(SIGWINCH, 10 * MS);
    for (int half = 0; half < 2; half++) {
        EQ(write(stock[1], bytes + half * SIZE / 2, SIZE / 2), SIZE / 2);
        EQ(splice(stock[0], NULL, ends[0], NULL, SIZE, 0), SIZE / 2);
    }
    end_child(nuisance);
    reap(receiver);

    for (int i = 1; i < FILES; i++) OK(link("f", (sprintf(bytes, "%d", i), bytes)));
    int directory = OK(open(".", O_RDONLY));
    for (long end = now(CLOCK_MONOTONIC) + 300 * MS; now(CLOCK_MONOTONIC) < end;) {
        OK(lseek(directory, 0, SEEK_SET));
        EQ(syscall(SYS_getdents64, directory, bytes, PAGE), (FILES + 2) * ENTRY);
    }
    return passed();
}
