// Expected to fail.
// Known issue (answer, rare): After a move, a blocked call fails if another thread has closed its descriptor, and that is 1024 or more or the call waits for a lock.
// A blocked read keeps its file, though another thread closes the descriptor.
// $ roam run --shuffle 150
#include "../check.h"
#include "asleep.h"

enum { HIGH = 1030 };
static atomic_int reader;

static void *read_byte(void *unused) {
    char byte;
    reader = gettid();
    return (void *)read(HIGH, &byte, 1);
}

int main(void) {
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2048, 2048}));
    signal(SIGPIPE, SIG_IGN);
    for (int round = 0, ends[2]; round < 6; round++, reader = 0) {
        OK(pipe(ends));
        OK(dup2(ends[0], HIGH));
        pthread_t thread = start_thread(read_byte, 0);
        while (!is_asleep_in(reader, SYS_read)) usleep(10000);
        OK(close(HIGH));
        usleep(350000);
        put(ends[1], "x");
        if (join(thread) != 1) return puts("the read failed"), 1;
    }
    return passed();
}
