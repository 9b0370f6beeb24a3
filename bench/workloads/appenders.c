// Forks PROCESSES children that do nothing but call, in rounds. A line of input, "COUNT MILLISECONDS WHAT", sets the first
// COUNT of them going; the answer is their calls a second, once every record has been found in its place.
//   own    appends 64 bytes to a file of its own
//   log    appends them to one shared file
//   fcntl  makes a call that only a deputy can make
#include "work.h"
#include <signal.h>
#include <string.h>
#include <time.h>

enum { OWN, LOG, FCNTL };
static const long MS = 1000000, SECOND = 1000000000;
// Long enough for the last child to hear of a round before the first begins it.
static const long NOTICE_PER_CHILD = 300000;
// Calls are counted only after this, by when every child has woken and made its first.
static const long RUN_UP_PER_CHILD = 400000;

typedef struct {
    long wake, start, end, what;
} Round;

typedef struct {
    long child, number, counted, filler[5];
} Record;

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static int open_file(long child, int flags) {
    char name[32];
    snprintf(name, sizeof name, "appends.%d.%ld", getpgrp(), child);
    int file = open(name, flags | O_CREAT, 0644);
    if (file < 0) err(1, "open %s", name);
    return file;
}

static void serve(long child, int log, int plan, int tallies, const sigset_t *go) {
    int files[] = {[OWN] = open_file(child, O_WRONLY | O_APPEND), [LOG] = log};
    for (Round round; sigwaitinfo(go, NULL) > 0 && pread(plan, &round, sizeof round, 0) == sizeof round;) {
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){round.wake / SECOND, round.wake % SECOND}, NULL);
        Record record = {.child = child};
        for (long time; (time = now()) < round.end; record.number++, record.counted += time >= round.start)
            if (round.what == FCNTL ? fcntl(log, F_GETOWN) < 0 : write(files[round.what], &record, 64) != 64) err(1, "call");
        if (write(tallies, &record, sizeof record) != sizeof record) err(1, "report");
    }
    exit(0);
}

// Counts each child's records in `found`, and empties the file.
static void check_file(long child, long *found, long count) {
    FILE *file = fdopen(open_file(child, O_RDWR), "r");
    for (Record record; fread(&record, sizeof record, 1, file) == 1;)
        if (record.child < 0 || record.child >= count || record.number != found[record.child]++)
            errx(1, "record %ld of child %ld is out of place", record.number, record.child);
    if (ftruncate(fileno(file), 0) < 0) err(1, "truncate");
    fclose(file);
}

static double collect(int tallies, Round round, long count) {
    long *made = calloc(count, sizeof *made), *found = calloc(count, sizeof *found), total = 0;
    for (long i = 0; i < count; i++) {
        Record record;
        if (read(tallies, &record, sizeof record) != sizeof record) err(1, "hear from a child");
        made[record.child] = record.number, total += record.counted;
    }
    for (long child = 0; child < count && round.what == OWN; child++) check_file(child, found, count);
    if (round.what == LOG) check_file(-1, found, count);
    if (round.what != FCNTL && memcmp(made, found, count * sizeof *made) != 0) errx(1, "records are missing");
    free(made), free(found);
    return total * 1e9 / (round.end - round.start);
}

static void mourn(int signal) { _exit(128 + signal); }

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "expected PROCESSES");
    long processes = atol(argv[1]), count, ms;
    pid_t *children = calloc(processes, sizeof *children);
    setpgid(0, 0);
    int log = open_file(-1, O_WRONLY | O_APPEND), plan = open_file(-2, O_RDWR), tallies[2];
    sigset_t go;
    sigemptyset(&go), sigaddset(&go, SIGUSR1), sigprocmask(SIG_BLOCK, &go, NULL);
    if (pipe(tallies) < 0) err(1, "pipe");
    signal(SIGCHLD, mourn);
    for (long child = 0; child < processes; child++) {
        if ((children[child] = fork()) < 0) err(1, "fork");
        if (children[child] == 0) serve(child, log, plan, tallies[1], &go);
    }
    for (long child = 0; child < processes; child++) printf("%d%c", children[child], child + 1 < processes ? ' ' : '\n');

    for (char what[8]; fflush(stdout) == 0 && scanf("%ld %ld %7s", &count, &ms, what) == 3;) {
        long wake = now() + 50 * MS + count * NOTICE_PER_CHILD, start = wake + count * RUN_UP_PER_CHILD;
        Round round = {wake, start, start + ms * MS, !strcmp(what, "own") ? OWN : !strcmp(what, "log") ? LOG : FCNTL};
        if (pwrite(plan, &round, sizeof round, 0) != sizeof round) err(1, "write the plan");
        for (long child = 0; child < count; child++) kill(children[child], SIGUSR1);
        while (now() < start) usleep(10000);
        dprintf(STDOUT_FILENO, "begun\n");
        printf("%.0f\n", collect(tallies[0], round, count));
    }
    signal(SIGCHLD, SIG_DFL);
    if (ftruncate(plan, 0) < 0) err(1, "end the plan");
    for (long child = 0; child < processes; child++) kill(children[child], SIGUSR1);
    for (long child = 0; child < processes; child++) reap();
}
