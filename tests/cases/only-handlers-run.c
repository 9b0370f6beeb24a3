// Prints its PID. Once the file `go` is there, computes for half a second, while a handler writes six lines ten times a second.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void report(int signal) {
    for (int line = 0; line < 6; line++)
        if (write(STDOUT_FILENO, "tick\n", 5) != 5) _exit(1);
}

int main(void) {
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    while (access("go", F_OK)) usleep(50000);
    signal(SIGALRM, report);
    ualarm(100000, 100000);
    for (clock_t end = clock() + CLOCKS_PER_SEC / 2; clock() < end;)
        for (volatile int step = 0; step < 1000000; step++) continue;
}
