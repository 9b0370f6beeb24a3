// Forks PROCESSES children that take a timer's signals, in rounds. A line of input, "COUNT MILLISECONDS HERTZ", sets the first
// COUNT of them going, while the others sleep. The answer is two rates a second: of handlers, and of steps of the main loop.
#include "work.h"
#include <signal.h>
#include <sys/time.h>
#include <time.h>

static const long MS = 1000000, SECOND = 1000000000;
// Long enough for the last child to hear of a round before the first begins it.
static const long NOTICE_PER_CHILD = 500000;

typedef struct {
    long wake, start, end, hertz;
} Round;

typedef struct {
    long handled, steps;
} Tally;

static Round current;
static volatile long handled;

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static void sleep_until(long time) {
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){time / SECOND, time % SECOND}, NULL)) {}
}

// It slows the timer itself, so that a round ends even if the main loop never gets to run.
static void tick(int signal) {
    long time = now();
    if (time >= current.end) setitimer(ITIMER_REAL, &(struct itimerval){{0, 500000}, {0, 500000}}, NULL);
    else handled += signal == SIGALRM && time >= current.start;
}

static void serve(long child, int plan, int tallies, const sigset_t *go) {
    signal(SIGALRM, tick);
    srand(child);
    while (sigwaitinfo(go, NULL) > 0 && pread(plan, &current, sizeof current, 0) == sizeof current) {
        long period_us = 1000000 / current.hertz, steps = handled = 0;
        sleep_until(current.wake);
        if (setitimer(ITIMER_REAL, &(struct itimerval){{0, period_us}, {0, 1 + rand() % period_us}}, NULL)) err(1, "timer");
        for (long time; (time = now()) < current.end; steps += time >= current.start) pause();
        setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
        if (write(tallies, &(Tally){handled, steps}, sizeof(Tally)) != sizeof(Tally)) err(1, "report");
    }
    exit(0);
}

static void mourn(int signal) { _exit(128 + signal); }

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "expected PROCESSES");
    long processes = atol(argv[1]), count, ms, hertz;
    pid_t *children = calloc(processes, sizeof *children);
    int plan = open("tickers.plan", O_RDWR | O_CREAT, 0644), tallies[2];
    if (plan < 0 || unlink("tickers.plan") < 0 || pipe(tallies) < 0) err(1, "make the plan");
    sigset_t go;
    sigemptyset(&go), sigaddset(&go, SIGUSR1), sigprocmask(SIG_BLOCK, &go, NULL);
    signal(SIGCHLD, mourn);
    for (long child = 0; child < processes; child++) {
        if ((children[child] = fork()) < 0) err(1, "fork");
        if (children[child] == 0) serve(child, plan, tallies[1], &go);
    }
    for (long child = 0; child < processes; child++) printf("%d%c", children[child], child + 1 < processes ? ' ' : '\n');

    while (fflush(stdout) == 0 && scanf("%ld %ld %ld", &count, &ms, &hertz) == 3) {
        long wake = now() + 50 * MS + count * NOTICE_PER_CHILD, start = wake + 300 * MS;
        Round round = {wake, start, start + ms * MS, hertz};
        if (pwrite(plan, &round, sizeof round, 0) != sizeof round) err(1, "write the plan");
        for (long child = 0; child < count; child++) kill(children[child], SIGUSR1);
        sleep_until(round.start), dprintf(STDOUT_FILENO, "begun\n");
        sleep_until(round.end), dprintf(STDOUT_FILENO, "ended\n");
        Tally total = {0}, one;
        for (long child = 0; child < count; child++) {
            if (read(tallies[0], &one, sizeof one) != sizeof one) err(1, "hear from a child");
            total.handled += one.handled, total.steps += one.steps;
        }
        printf("%.0f %.0f\n", total.handled * 1e3 / ms, total.steps * 1e3 / ms);
    }
    signal(SIGCHLD, SIG_DFL);
    if (ftruncate(plan, 0) < 0) err(1, "end the plan");
    for (long child = 0; child < processes; child++) kill(children[child], SIGUSR1);
    for (long child = 0; child < processes; child++) reap();
}
