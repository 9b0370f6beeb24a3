// A reading is never behind a time that the process has learnt, from a file's stamp or from another process.
#include "check.h"

static void bounce(int from, int to, bool first) {
    long sent = now(CLOCK_MONOTONIC), received;
    if (first) EQ(write(to, &sent, sizeof sent), sizeof sent);
    for (int i = 0; i < 10; i++) {
        EQ(read(from, &received, sizeof received), sizeof received);
        BETWEEN(received, i ? sent : 0, now(CLOCK_MONOTONIC));
        sent = now(CLOCK_MONOTONIC);
        EQ(write(to, &sent, sizeof sent), sizeof sent);
    }
}

int main(void) {
    enter_scratch();
    int fd = OK(open("file", O_WRONLY | O_CREAT, 0600)), there[2], back[2];
    for (int i = 0; i < 5; i++) {
        long before = now(CLOCK_REALTIME_COARSE);
        OK(futimens(fd, NULL));
        struct stat status;
        OK(fstat(fd, &status));
        BETWEEN(ns_of_timespec(status.st_mtim), before, now(CLOCK_REALTIME));
    }
    OK(pipe(there));
    OK(pipe(back));
    pid_t child = IN_CHILD(bounce(there[0], back[1], false));
    bounce(back[0], there[1], true);
    reap(child);
    return passed();
}
