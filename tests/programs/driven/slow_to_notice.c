// `slow_to_notice MB WAY` starts a child that sleeps, fills that much memory, and writes all over it in rounds of 0.1 s of
// CPU time. Only between rounds does it say "handled" for a SIGUSR1, or "lost" with the status of its child.
// WAY is one of:
//   plain    nothing more
//   frozen   it shares its descriptors with another process, which rules pre-copy out
//   ticking  the same, and it handles a SIGALRM every 10 ms
//   native   in place of the rounds it waits for a line, and makes a call that works only at home
#include "check.h"

static void ignore(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) {}
static void say(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { put(STDOUT_FILENO, "handled\n"); }

int main(int argc, char **argv) {
    EQ(argc, 3);
    bool ticks = !strcmp(argv[2], "ticking"), needs_home = !strcmp(argv[2], "native");
    if (ticks || !strcmp(argv[2], "frozen"))
        if (OK(syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0)) == 0) _exit(0);
    pid_t child = IN_CHILD(prctl(PR_SET_PDEATHSIG, SIGKILL); while (true) pause());
    size_t count = atol(argv[1]) * MB / 8;
    uint64_t *words = (void *)map_anonymous(count * 8), seed = 1;
    for (size_t index = 0; index < count; index++) words[index] = next_random(&seed);
    handle(SIGUSR1, needs_home ? say : count_signal, SA_RESTART);
    handle(SIGALRM, ignore, SA_RESTART);
    if (ticks) OK(setitimer(ITIMER_REAL, &(struct itimerval){timeval_of(10 * MS), timeval_of(10 * MS)}, NULL));
    dprintf(STDOUT_FILENO, "ready %d\nchild %d\n", getpid(), child);

    while (needs_home) {
        expect(STDIN_FILENO, "\n");
        OK(munlockall());
        put(STDOUT_FILENO, "done\n");
    }
    for (int status;;) {
        for (long end = now(CLOCK_THREAD_CPUTIME_ID) + 100 * MS; now(CLOCK_THREAD_CPUTIME_ID) < end;)
            for (int write = 0; write < 100000; write++) words[next_random(&seed) % count] = next_random(&seed);
        if (handled) handled = 0, put(STDOUT_FILENO, "handled\n");
        if (waitpid(child, &status, WNOHANG) == child) dprintf(STDOUT_FILENO, "lost %d\n", status);
    }
}
