// A reader and a writer meet at a named pipe again and again, amid moves and handlers. No byte is lost or doubled.
// $ roam run --shuffle 5
#include "../check.h"

enum { LAST = 250, MOST_TICKS = 2000 };

static void tick(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) {
    if (++handled > MOST_TICKS) _exit(1);
}

static int open_end(int mode, uint64_t *seed) {
    usleep(next_random(seed) % 2 * (next_random(seed) % 8000));
    return OK(TEMP_FAILURE_RETRY(open("fifo", mode)));
}

int main(void) {
    int closed[2];
    enter_scratch();
    OK(mkfifo("fifo", 0600));
    OK(pipe(closed));
    pid_t writer = OK(fork());
    uint64_t seed = 1 + !writer;
    handle(SIGALRM, tick, 0);
    ualarm(20000, 20000);
    for (unsigned char sent = 0, got; sent <= LAST; sent++) {
        int end = open_end(writer ? O_RDONLY : O_WRONLY, &seed);
        EQ(end, closed[1] + 1);
        EQ(TEMP_FAILURE_RETRY(writer ? read(end, &got, 1) : write(end, &sent, 1)), 1);
        if (writer) EQ(TEMP_FAILURE_RETRY(read(end, &got, 1)), 0);
        OK(close(end));
        EQ(TEMP_FAILURE_RETRY(writer ? write(closed[1], &got, 1) : read(closed[0], &got, 1)), 1);
        EQ(got, sent);
    }
    ualarm(0, 0);
    if (!writer) _exit(0);
    reap(writer);
    return passed();
}
