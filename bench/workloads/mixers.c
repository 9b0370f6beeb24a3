// Forks PROCESSES children that make chatty.c's mix of calls and compute nothing, in rounds. A line of input, "RATE MILLISECONDS",
// has each make so many calls a second, or as many as it can. The answer is the calls a second of all, once every appended
// record has been found in its place. Every answer is checked.
#include "work.h"
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>

enum { MIX_CALLS = 50, INPUT_WORDS = 8192, READ_WORDS = 32 };
static const long MS = 1000000, SECOND = 1000000000;
// Calls are counted only after this, by when every child has heard of the round.
static const long RUN_UP_PER_CHILD = 500000;

typedef struct {
    long start, end, period;
} Round;

typedef struct {
    long child, number, counted, filler[5];
} Record;

static long now(void) {
    static long last;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    if (time.tv_sec * SECOND + time.tv_nsec < last) errx(1, "time ran backward");
    return last = time.tv_sec * SECOND + time.tv_nsec;
}

// In pieces, since a long sleep would be a further call for home.
static void sleep_until(long end) {
    for (long time; (time = now()) < end;) {
        time = end < time + 90 * MS ? end : time + 90 * MS;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){time / SECOND, time % SECOND}, NULL);
    }
}

static int open_log(long child, int flags) {
    char name[32];
    snprintf(name, sizeof name, "mixed.%ld", child);
    int file = open(name, flags | O_CREAT, 0644);
    if (file < 0) err(1, "open %s", name);
    return file;
}

static void make_calls(int input, int log, const Record *record, uint64_t *state) {
    uint64_t words[READ_WORDS], at = 0;
    struct rusage usage;
    struct stat status;
    for (const char *call = "cscricsrtc" "csrcucsrtc" "cscricsrtc" "csrcucsrtc" "csrcicsatc"; *call; call++) {
        if (*call == 's') at = next_random(state) % (INPUT_WORDS - READ_WORDS);
        int is_right = *call == 'c'   ? now() > 0
                       : *call == 's' ? lseek(input, 8 * at, SEEK_SET) == (off_t)(8 * at)
                       : *call == 'r' ? read(input, words, sizeof words) == sizeof words && words[1] == at + 1
                       : *call == 'i' ? getpid() > 0
                       : *call == 'u' ? getrusage(RUSAGE_SELF, &usage) == 0
                       : *call == 't' ? stat("in/put", &status) == 0 && status.st_size == 8 * INPUT_WORDS
                                      : write(log, record, sizeof *record) == sizeof *record;
        if (!is_right) err(1, "a wrong answer to the call %c", *call);
    }
}

static void serve(long child, int rounds, int tallies) {
    int log = open_log(child, O_WRONLY | O_APPEND | O_TRUNC), input = -1;
    uint64_t state = child;
    for (Round round; read(rounds, &round, sizeof round) == sizeof round;) {
        // Not before it has left home, like a program that starts away.
        if (input < 0) input = open("in/put", O_RDONLY);
        Record record = {.child = child};
        // The children are out of step, and make up for no more than a tenth of a second.
        for (long due = now() + next_random(&state) % round.period, time; sleep_until(due), (time = now()) < round.end;) {
            make_calls(input, log, &record, &state);
            record.number++, record.counted += time >= round.start;
            long earliest = time < round.start ? time - round.period : time - 100 * MS;
            due = (due < earliest ? earliest : due) + round.period;
        }
        if (write(tallies, &record, sizeof record) != sizeof record) err(1, "report");
    }
    exit(0);
}

// Returns the records that count, and empties the log.
static long check_log(Record tally) {
    FILE *file = fdopen(open_log(tally.child, O_RDWR), "r");
    long found = 0;
    for (Record record; fread(&record, sizeof record, 1, file) == 1; found++)
        if (record.child != tally.child || record.number != found) errx(1, "a record of child %ld is out of place", tally.child);
    if (found != tally.number) errx(1, "child %ld has lost records", tally.child);
    if (ftruncate(fileno(file), 0) < 0 || fclose(file) != 0) err(1, "truncate");
    return tally.counted;
}

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "expected PROCESSES");
    mkdir("in", 0755);
    FILE *input = fopen("in/put", "w");
    for (uint64_t word = 0; word < INPUT_WORDS; word++) fwrite(&word, sizeof word, 1, input);
    long processes = atol(argv[1]), rate, ms;
    int rounds[2], tallies[2];
    if (fclose(input) != 0 || pipe(rounds) < 0 || pipe(tallies) < 0) err(1, "set up");
    for (long child = 0; child < processes; child++) {
        pid_t pid = fork();
        if (pid < 0) err(1, "fork");
        if (pid == 0) close(rounds[1]), serve(child, rounds[0], tallies[1]);
        dprintf(STDOUT_FILENO, "%d%c", pid, child + 1 < processes ? ' ' : '\n');
    }
    while (scanf("%ld %ld", &rate, &ms) == 2) {
        long start = now() + 200 * MS + processes * RUN_UP_PER_CHILD, counted = 0;
        Round round = {start, start + ms * MS, MIX_CALLS * SECOND / rate};
        for (long child = 0; child < processes; child++)
            if (write(rounds[1], &round, sizeof round) != sizeof round) err(1, "begin a round");
        sleep_until(round.start), dprintf(STDOUT_FILENO, "begun\n");
        sleep_until(round.end), dprintf(STDOUT_FILENO, "ended\n");
        Record tally;
        for (long child = 0; child < processes && read(tallies[0], &tally, sizeof tally) == sizeof tally; child++)
            counted += check_log(tally);
        dprintf(STDOUT_FILENO, "%.0f\n", counted * MIX_CALLS * 1e3 / ms);
    }
    close(rounds[1]);
    for (long child = 0; child < processes; child++) reap();
}
