// Leaves evidence of every copy of itself that runs. One thread appends 1, 2, 3, ... to the file `log.PID`. Another needs
// nothing from home, and notes the time at each of its ticks in memory that tests read from outside.
//
// Input: `f` forks, `e` execs, `m` maps the file `large` while the other thread computes between its ticks, and
// `g` makes it large enough to be copied while it runs.
// At the end of its input the program prints the last number written.
#include <linux/futex.h>

#include "check.h"

#define TICK_MS 50
#define TICKS 2048

// As in tests/faults/evidence.rs. After an exec the ticks go in the second half.
static volatile struct {
    long pid, written, ticks[2 * TICKS];
} *const evidence = (void *)0x10000000;

static volatile bool computes, has_computed;

static void *tick(void *first) {
    struct timespec gap = timespec_of(TICK_MS * MS);
    for (int at = 0, never = 0;; at++) {
        if (at < TICKS) evidence->ticks[(long)first + at] = now(CLOCK_REALTIME);
        if (!computes) FAILS(syscall(SYS_futex, &never, FUTEX_WAIT_PRIVATE, 0, &gap), ETIMEDOUT);
        else for (long end = now(CLOCK_MONOTONIC) + TICK_MS * MS; now(CLOCK_MONOTONIC) < end;) has_computed = true;
    }
}

static void map_while_computing(void) {
    for (computes = true; !has_computed;) sleep_for(MS);
    OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, OK(open("large", O_RDONLY)), 0));
}

int main(int argc, char **argv) {
    OK(mmap((void *)evidence, sizeof *evidence, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    long count = argc > 1 ? atol(argv[1]) : 0;
    evidence->pid = getpid();
    char *memory = map_anonymous(MB), text[32], command;
    fill(memory, MB, getpid());
    sprintf(text, "log.%d", getpid());
    int log = OK(open(text, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
    start_thread(tick, argc > 1 ? TICKS : 0);
    if (argc > 1) put(log, "born\n");
    else dprintf(STDOUT_FILENO, "ready %d\n", getpid());

    while (true) {
        sprintf(text, "%ld\n", ++count);
        put(log, text);
        evidence->written = count;
        if (OK(poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, 2 * TICK_MS)) == 0) continue;
        if (OK(read(STDIN_FILENO, &command, 1)) == 0) break;
        if (command == 'f') reap(IN_CHILD(put(log, "born\n")));
        if (command == 'e') OK(execl("./witness", argv[0], text, NULL));
        if (command == 'g') memset(map_anonymous(4 * MB), 1, 4 * MB), put(STDOUT_FILENO, "grown\n");
        if (command == 'm') map_while_computing();
    }
    CHECK(is_filled(memory, MB, getpid()));
    printf("%ld\n", count);
}
