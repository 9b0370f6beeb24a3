// A handler without `SA_RESTART` rarely cuts a read of `/dev/zero` short.
// Linux looks for a signal after each page, but natively one is pending there only by a rare chance. With an argument, the handler
// has SA_RESTART, which is the control.
// $ roam run --on n1
#include "../check.h"

enum { TICKS = 100, TOLERATED = 20, TICK_US = 10000 };
static volatile sig_atomic_t ticks;

static void on_tick(int signal UNUSED) { ticks++; }

int main(int count, char **words UNUSED) {
    static char bytes[4 * PAGE];
    int device = OK(open("/dev/zero", O_RDONLY)), short_reads = 0;
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_tick, .sa_flags = count > 1 ? SA_RESTART : 0}, NULL));
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, TICK_US}, {0, TICK_US}}, NULL));
    while (ticks < TICKS) {
        for (long end = now(CLOCK_MONOTONIC) + MS / 2; now(CLOCK_MONOTONIC) < end;) {}
        short_reads += read(device, bytes, sizeof bytes) != sizeof bytes;
    }
    BETWEEN(short_reads, 0, TOLERATED);
}
