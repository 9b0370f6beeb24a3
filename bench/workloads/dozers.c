// dozers COUNT: forks so many children, and prints their PIDs. After a line of input, each takes a step a second: it computes for a
// moment and appends its number and the step's to `log`. At the end of input they stop, and the parent prints for how many of
// them the log has each step once and in order.
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

struct entry {
    int child, step;
};

static int doze(int child, int log, int stop) {
    struct entry entry = {child, 0};
    for (int gap_ms = child * 7919 % 1000; poll(&(struct pollfd){stop, POLLIN, 0}, 1, gap_ms) == 0; gap_ms = 1000, entry.step++) {
        for (volatile int turn = 0; turn < 50000; turn++) {}
        if (write(log, &entry, sizeof entry) != sizeof entry) return 1;
    }
    entry.step = ~entry.step;
    return write(log, &entry, sizeof entry) != sizeof entry;
}

int main(int argc, char **argv) {
    int go[2], stop[2], well = 0, log = open("log", O_RDWR | O_APPEND | O_CREAT | O_TRUNC, 0644);
    if (argc != 2 || log < 0 || pipe(go) || pipe(stop)) return 2;
    int count = atoi(argv[1]), *steps = calloc(count, sizeof *steps);
    for (int index = 0; index < count; index++) {
        int child = fork();
        if (child < 0) return 2;
        if (child == 0) _exit(close(go[1]) || close(stop[1]) || read(go[0], &child, 1) || doze(index, log, stop[0]));
        dprintf(1, "%d ", child);
    }
    dprintf(1, "\n");
    getchar();
    close(go[1]);
    while (getchar() != EOF) {}
    close(stop[1]);
    while (wait(NULL) > 0) {}
    lseek(log, 0, SEEK_SET);
    for (struct entry entry; read(log, &entry, sizeof entry) == sizeof entry;)
        if (entry.step < 0) well += ~entry.step == steps[entry.child];
        else if (entry.step != steps[entry.child]++) return 1;
    dprintf(1, "%d\n", well);
}
