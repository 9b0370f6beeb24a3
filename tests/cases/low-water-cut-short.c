// low-water-cut-short [child]: reads records from a socket whose low-water mark is their size. Each comes in two parts.
// With "child", another child ends between the parts.
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { RECORD = 100, FIRST_PART = 40, ROUNDS = 3 };

int main(int argc, char **argv) {
    int ends[2], mark = RECORD;
    char record[RECORD] = {0};
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark))
        return 2;
    for (int round = 0; round < ROUNDS; round++) {
        if (write(ends[1], record, FIRST_PART) != FIRST_PART)
            return 2;
        if (fork() == 0)
            _exit(usleep(600000) || write(ends[1], record, RECORD - FIRST_PART) < 0);
        if (argc > 1 && fork() == 0)
            _exit(usleep(200000));
        ssize_t got = read(ends[0], record, RECORD);
        if (got != RECORD) {
            printf("a read gave %zd of %d bytes\n", got, RECORD);
            return 1;
        }
        while (wait(NULL) > 0) {
        }
    }
    puts("each record came whole");
}
