// Takes 600 MB once the file `grow` exists, and says so. Once `go` exists, reads a short file into 200 MB of them.
// With TICKING, it reads 200 times, under a timer of 0.3 ms. With COUNTING too, it then computes, and exits 3 if it gets few ticks.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 600 << 20, CALL_BYTES = 200 << 20, PAGE = 4096 };

static void await(const char *file) {
    while (access(file, F_OK))
        usleep(50000);
}

static volatile sig_atomic_t ticks;

static void on_tick(int signal) { ticks++; }

int main(void) {
    await("grow");
    volatile char *memory = malloc(BYTES);
    for (size_t at = 0; at < BYTES; at += PAGE) {
        memory[at] = 1;
        for (volatile int step = 0; step < 10000; step++) {
        }
    }
    dprintf(STDOUT_FILENO, "grown\n");
    await("go");
    int file = open("short", O_RDWR | O_CREAT, 0644);
    dprintf(file, "text");
#ifdef TICKING
    signal(SIGALRM, on_tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, NULL);
    for (int round = 1; round < 200; round++)
        if (pread(file, (char *)memory, CALL_BYTES, 0) != 4) return 1;
#endif
#ifdef COUNTING
    ticks = 0;
    for (clock_t end = clock() + CLOCKS_PER_SEC; clock() < end;)
        for (volatile int step = 0; step < 100000000; step++) {}
    dprintf(STDOUT_FILENO, "%d of 3333 ticks\n", ticks);
    if (ticks < 333) return 3;
#endif
    return pread(file, (char *)memory, CALL_BYTES, 0) != 4 || memcmp((char *)memory, "text", 4);
}
