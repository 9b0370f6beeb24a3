// `ticker_point SEED INDEX STEPS MB` has a timer of 2 Hz whose handler sets a flag, and appends to the shared log after
// every slice of work. TICKER_SLICE is the number of steps in a slice: as many as take 10 ms give 100 appends a CPU second.
#include "work.h"
#include <signal.h>
#include <sys/time.h>
#include <time.h>

enum { PERIOD_US = 500000 };

static volatile sig_atomic_t has_ticked;

static void on_tick(int signal) {
    has_ticked = signal;
}

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]), steps = atol(argv[3]), slice = atol(getenv("TICKER_SLICE") ?: "10000");
    long began = microseconds(), ticks = 0;
    struct sigaction action = {.sa_handler = on_tick, .sa_flags = SA_RESTART};
    struct itimerval timer = {{0, PERIOD_US}, {0, PERIOD_US}};
    if (sigaction(SIGALRM, &action, NULL) < 0 || setitimer(ITIMER_REAL, &timer, NULL) < 0) err(1, "set the timer");
    long armed = microseconds();

    int log = open_results();
    uint64_t state = stream(atol(argv[1]), index);
    Table table = random_table(atol(argv[4]), &state);
    for (long number = 0; number < steps / slice; number++) {
        report(log, index, simulate(table, slice, &state), number);
        if (has_ticked) has_ticked = 0, ticks++;
    }

    // Ticks may merge, but one comes if any was due, and none comes early.
    while (!ticks && !has_ticked && microseconds() - armed > PERIOD_US) usleep(1000);
    if (ticks > (microseconds() - began) / PERIOD_US) errx(1, "the timer ticked too often");
    report(log, index, 0, checksum(table));
}
