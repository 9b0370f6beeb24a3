// The rarer accounts of CPU time include the time away too: a SIGCHLD's details, a child's clock, and deadlines on a CPU
// clock. A child that nobody waits for is in no account.
#include "check.h"

#define WORK (300 * MS)
#define TICK (10 * MS)

static void *spin(void *nothing UNUSED) {
    for (;;) compute();
    return NULL;
}

static long of_children(void) {
    struct rusage usage;
    OK(getrusage(RUSAGE_CHILDREN, &usage));
    return ns_of_timeval(usage.ru_utime) + ns_of_timeval(usage.ru_stime);
}

static void check_unwaited(void) {
    long before = of_children();
    handle(SIGCHLD, count_signal, SA_NOCLDWAIT | SA_RESTART);
    IN_CHILD(burn_cpu(WORK));
    FAILS(wait(NULL), ECHILD);
    BETWEEN(of_children() - before, 0, WORK / 2);
    signal(SIGCHLD, SIG_DFL);
}

static void check_awaited_signal(void) {
    change_mask(SIG_BLOCK, SIGCHLD);
    int ends[2];
    OK(pipe(ends));
    pid_t child = IN_CHILD({
        burn_cpu(WORK);
        long used = now(CLOCK_PROCESS_CPUTIME_ID);
        OK(write(ends[1], &used, sizeof used));
        pause();
    });
    long used;
    clockid_t clock;
    EQ(read(ends[0], &used, sizeof used), sizeof used);
    EQ(clock_getcpuclockid(child, &clock), 0);
    BETWEEN(now(clock), used, used + 3 * SECOND);
    end_child(child);
    sigset_t set = set_of(SIGCHLD);
    siginfo_t info;
    EQ(sigwaitinfo(&set, &info), SIGCHLD);
    // The kernel takes these from its samples at clock ticks, which can miss much.
    BETWEEN((info.si_utime + info.si_stime) * TICK, WORK / 4, used + 3 * SECOND);
}

static void check_sleep(void) {
    burn_cpu(3 * WORK);
    start_thread(spin, 0);
    long deadline = now(CLOCK_PROCESS_CPUTIME_ID) + WORK;
    const struct timespec time = timespec_of(deadline);
    EQ(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, TIMER_ABSTIME, &time, NULL), 0);
    BETWEEN(now(CLOCK_PROCESS_CPUTIME_ID), deadline, deadline + 2 * WORK);
}

int main(void) {
    check_unwaited();
    check_awaited_signal();
    check_sleep();
    return passed();
}
