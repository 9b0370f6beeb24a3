// Writes to a pipe whose other end sends it SIGIO, and counts the writes that return before their handler has run.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { WRITES = 1000 };

static volatile sig_atomic_t is_handled;

static void handle(int signal) { is_handled = 1; }

int main(void) {
    int ends[2], early = 0;
    char byte = 0;
    signal(SIGIO, handle);
    if (pipe(ends) || fcntl(ends[0], F_SETOWN, getpid()) || fcntl(ends[0], F_SETFL, O_ASYNC))
        return 2;
    for (int turn = 0; turn < WRITES; turn++) {
        is_handled = 0;
        if (write(ends[1], &byte, 1) != 1)
            return 2;
        early += !is_handled;
        if (read(ends[0], &byte, 1) != 1)
            return 2;
    }
    printf("%d of %d writes returned before the handler of their own SIGIO\n", early, WRITES);
    return early != 0;
}
