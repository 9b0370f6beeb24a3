// Computes between calls that never have to wait, under a timer whose handler lacks SA_RESTART. Linux looks for a signal in
// each of them, but natively one is pending there only by a rare chance.
#include <errno.h>
#include <poll.h>
#include <pty.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum Kind { TERMINAL, POLL, KINDS };
static const char *const NAMES[] = {"writes to a terminal", "polls of no time"};
enum { TICKS = 100, TOLERATED = 20, TICK_US = 10000, WORK_NS = 500000 };
static volatile sig_atomic_t ticks;

static void on_tick(int signal) { ticks++; }

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

int main(void) {
    int screen, terminal, is_wrong = 0;
    // The terminal has room for all that is written.
    if (openpty(&screen, &terminal, NULL, NULL, NULL)) return 2;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_tick}, NULL);
    for (int kind = 0; kind < KINDS; kind++) {
        int failed = 0;
        ticks = 0;
        setitimer(ITIMER_REAL, &(struct itimerval){{0, TICK_US}, {0, TICK_US}}, NULL);
        while (ticks < TICKS) {
            for (long end = now_ns() + WORK_NS; now_ns() < end;) {}
            long result = kind == TERMINAL ? write(terminal, "x", 1) : poll(NULL, 0, 0);
            failed += result < 0 && errno == EINTR;
        }
        setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
        printf("%s%d %s", kind ? ", " : "", failed, NAMES[kind]);
        is_wrong |= failed > TOLERATED;
    }
    printf(" failed in %d ticks each\n", TICKS);
    return is_wrong;
}
