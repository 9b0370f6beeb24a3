// A splice or a sendfile into a terminal must not come up short for an ignored signal or a move.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 30
//
// Sends a terminal more than it holds, from a pipe and then from a file. Its reader is slow, and sends an ignored signal before each read.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 60000 };

static char text[BYTES];

static int read_twice(int terminal) {
    char part[4096];
    for (long done = 0, count; done < 2 * BYTES; done += count) {
        usleep(10000);
        kill(getppid(), SIGWINCH);
        if ((count = read(terminal, part, sizeof part)) <= 0) return 1;
        for (long at = 0; at < count; at++)
            if (part[at] != text[(done + at) % BYTES]) return 1;
    }
    return 0;
}

int main(void) {
    int reader = posix_openpt(O_RDWR | O_NOCTTY), file = memfd_create("text", 0), ends[2], status;
    for (int at = 0; at < BYTES; at++) text[at] = 'a' + rand() % 26;
    if (unlockpt(reader) || pipe(ends) || write(ends[1], text, BYTES) != BYTES || write(file, text, BYTES) != BYTES) return 2;
    int terminal = open(ptsname(reader), O_WRONLY | O_NOCTTY);
    if (fork() == 0) return close(terminal), read_twice(reader);
    long spliced = splice(ends[0], NULL, terminal, NULL, 2 * BYTES, 0), sent = sendfile(terminal, file, &(off_t){0}, 2 * BYTES);
    if (spliced != BYTES || sent != BYTES) close(terminal);
    wait(&status);
    printf("of %d bytes, splice gave %ld and sendfile %ld, and they were read %s\n", BYTES, spliced, sent, status ? "wrongly" : "rightly");
    return spliced != BYTES || sent != BYTES || status;
}
