// What the C workloads share: their arguments, a table of random numbers, and a Monte Carlo kernel that samples it.
//
// Every workload is started as `NAME SEED PROCESSES STEPS MB AT_ONCE` and appends lines to the file `results`, each
// beginning with the number of the process that wrote it. A step is a fixed amount of work. So that many machines can
// share a native run, $PARTS and $PART leave only the processes whose number, divided by the one, leaves the other.
#pragma once

#include <err.h>
#include <fcntl.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

typedef struct {
    uint64_t seed;
    long processes, steps, megabytes, at_once;
} Size;

typedef struct {
    uint64_t *words;
    size_t count;
} Table;

static inline Size size_from(int argc, char **argv) {
    if (argc != 6) errx(2, "expected SEED PROCESSES STEPS MB AT_ONCE");
    return (Size){atol(argv[1]), atol(argv[2]), atol(argv[3]), atol(argv[4]), atol(argv[5])};
}

static inline uint64_t next_random(uint64_t *state) {
    uint64_t z = *state += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

// A stream of random numbers that has nothing in common with that of any other seed or index.
static inline uint64_t stream(uint64_t seed, long index) {
    uint64_t mixed = next_random(&seed) + index;
    return next_random(&mixed);
}

// Adds random entries until there are `count`.
static inline void grow(Table *table, size_t count, uint64_t *state) {
    uint64_t *words = realloc(table->words, count * sizeof(uint64_t));
    if (!words) err(1, "allocate %zu words", count);
    for (size_t i = table->count; i < count; i++) words[i] = next_random(state);
    *table = (Table){words, count};
}

static inline Table random_table(long megabytes, uint64_t *state) {
    Table table = {0};
    grow(&table, (megabytes << 20) / sizeof(uint64_t), state);
    return table;
}

static inline uint64_t checksum(Table table) {
    uint64_t sum = 0;
    for (size_t i = 0; i < table.count; i++) sum = sum * 31 + table.words[i];
    return sum;
}

// Each step follows one particle from a random entry of the table, and takes about a microsecond.
static inline double simulate(Table table, long steps, uint64_t *state) {
    double total = 0;
    for (long step = 0; step < steps; step++) {
        double position = table.words[next_random(state) % table.count] * 0x1p-64;
        for (int flight = 0; flight < 100; flight++)
            position = sqrt(position - log(((next_random(state) >> 11) + 1) * 0x1p-53));
        total += position;
    }
    return total;
}

static inline int open_results(void) {
    int results = open("results", O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (results < 0) err(1, "open the results");
    return results;
}

// Exactly one call, where dprintf would make three.
static inline void report(int results, long index, double total, uint64_t sum) {
    char line[64];
    int length = snprintf(line, sizeof line, "%ld %a %016lx\n", index, total, sum);
    if (write(results, line, length) != length) err(1, "append a result");
}

static inline void reap(void) {
    int status;
    if (wait(&status) < 0) err(1, "wait");
    if (status != 0) errx(1, "a child ended with wait status %d", status);
}

// Returns in each child with its index, and in the parent with -1 once all have ended. Counts them in `started`.
static inline long fork_all(Size size, long *started) {
    long running = 0;
    long part = atol(getenv("PART") ?: "0"), parts = atol(getenv("PARTS") ?: "1");
    for (long index = part; index < size.processes; index += parts, running++, ++*started) {
        if (running == size.at_once) reap(), running--;
        pid_t child = fork();
        if (child < 0) err(1, "fork");
        if (child == 0) return index;
    }
    while (running-- > 0) reap();
    return -1;
}

// Returns in each child with its index. The parent waits for them all and exits.
static inline long fork_children(Size size) {
    long started = 0, index = fork_all(size, &started);
    if (index < 0) exit(0);
    return index;
}

// Runs `PROGRAM SEED INDEX STEPS MB` for each index, and returns how many there were once all have ended.
static inline long launch(Size size, const char *program) {
    long started = 0, index = fork_all(size, &started);
    if (index < 0) return started;
    long numbers[] = {size.seed, index, size.steps, size.megabytes};
    char words[4][24];
    for (int i = 0; i < 4; i++) snprintf(words[i], sizeof words[i], "%ld", numbers[i]);
    execl(program, program, words[0], words[1], words[2], words[3], NULL);
    err(1, "run %s", program);
}
