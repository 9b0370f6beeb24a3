// packed-home WAY MEGABYTES: takes so much memory, says its PID, and ends well once the file `end` exists. The ways:
//   plain    does no more
//   ticking  begins once the file `go` exists, and grows at 1 GB/s at most under a timer of 20 ms
//   deaf     the same at a third of that pace, with no timer. It says its PID beforehand, and goes on after SIGTERM
//   jumping  the same, and its handler leaves by `siglongjmp`
//   leaping  the same with a jump that makes no call, out of a handler that does not block its signal
//   call     once `go` exists, makes a call that works only at home, and ends
//   swelling the same, but takes twice as much again just before that call
//   scanning the same, but instead reads thirty times as much that it has never written
//   sharing  once `go` exists, uses shared memory far too often to gain from being away, and says so
//   mapping  maps the file `table`, and ends once that has changed
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

enum { PAGE = 4096, READ_WRITE = PROT_READ | PROT_WRITE };

static void await(const char *file) {
    while (access(file, F_OK))
        usleep(10000);
}

static void on_tick(int signal) {}

static sigjmp_buf growing;
static volatile size_t grown_bytes;

static void jump(int signal) {
    siglongjmp(growing, 1);
}

static void swell(size_t bytes) {
    void *more = mmap(NULL, bytes, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(more, bytes, MADV_HUGEPAGE);
    memset(more, 1, bytes);
}

static void scan(size_t bytes) {
    volatile char *zeros = mmap(NULL, bytes, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise((void *)zeros, bytes, MADV_NOHUGEPAGE);
    zeros[0] = 1;
    for (size_t at = 0; at < bytes; at += PAGE)
        (void)zeros[at];
}

int main(int argc, char **argv) {
    const char *way = argv[1];
    size_t bytes = atol(argv[2]) << 20;
    volatile char *shared = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    // Like a reservation that a worker has inherited, this has long ceased to count when it is touched.
    volatile char *memory = mmap(NULL, bytes, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise((void *)memory, bytes, MADV_NOHUGEPAGE);
    if (strcmp(way, "ticking") == 0) {
        await("go");
        signal(SIGALRM, on_tick);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
    }
    int leaps = strcmp(way, "leaping") == 0, jumps = leaps || strcmp(way, "jumping") == 0;
    int is_deaf = jumps || strcmp(way, "deaf") == 0;
    int steps = strcmp(way, "ticking") == 0 ? 10000 : is_deaf ? 30000 : 0;
    if (is_deaf && !sigsetjmp(growing, !leaps)) {
        signal(SIGTERM, jumps ? jump : on_tick);
        if (leaps)
            sigaction(SIGTERM, &(struct sigaction){.sa_handler = jump, .sa_flags = SA_NODEFER}, NULL);
        dprintf(1, "%d\n", getpid());
        await("go");
    }
    for (; grown_bytes < bytes; grown_bytes += PAGE) {
        memory[grown_bytes] = 1;
        for (volatile int step = 0; step < steps; step++) {
        }
    }
    // A jump out of `dprintf` would leave the C library's list of files in a circle.
    if (jumps)
        signal(SIGTERM, SIG_IGN);
    volatile char *table = strcmp(way, "mapping") ? NULL : mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY), 0);
    dprintf(1, "%d\n", getpid());
    if (strcmp(way, "call") == 0 || strcmp(way, "swelling") == 0 || strcmp(way, "scanning") == 0) {
        await("go");
        if (strcmp(way, "swelling") == 0)
            swell(2 * bytes);
        if (strcmp(way, "scanning") == 0)
            scan(30 * bytes);
        munlock((void *)memory, PAGE);
        // Another return that was begun with this one is over by then.
        return sleep(2);
    }
    while (table && *table == 0)
        usleep(10000);
    if (table)
        return 0;
    if (strcmp(way, "sharing") == 0) {
        await("go");
        for (int step = 0; step < 5000; step++)
            ++*shared;
        dprintf(1, "done\n");
    }
    await("end");
    return 0;
}
