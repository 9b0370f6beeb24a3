// Makes a call after every slice of work: 40% clocks, 10% IDs and getrusage, 38% reads and seeks in an input file,
// 10% stat, and 2% appends to one shared log. With CHATTY_CALLS=appends, every call is an append.
// CHATTY_SLICE is the number of steps in a slice: as many as take 200 microseconds give 5,000 calls a CPU second.
// With CHATTY_PACED set, it sleeps after every fifty calls, so as to make 5,000 a second at most.
#include "work.h"
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>

enum { INPUT_MB = 4, RECORD_WORDS = 32, ROUND_CALLS = 50, ROUND_NS = 10000000 };

typedef struct {
    long index, appended;
    int input, log;
    pid_t pid;
    struct timespec last_time;
    uint64_t state, sum;
} Worker;

static void append(Worker *worker) {
    report(worker->log, worker->index, worker->appended++, worker->state ^ worker->sum);
}

static void read_clock(Worker *worker) {
    struct timespec time, last = worker->last_time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    if (time.tv_sec < last.tv_sec || (time.tv_sec == last.tv_sec && time.tv_nsec < last.tv_nsec))
        errx(1, "time ran backward");
    worker->last_time = time;
}

static void read_record(Worker *worker) {
    uint64_t record[RECORD_WORDS];
    if (read(worker->input, record, sizeof record) != sizeof record) err(1, "read the input");
    worker->sum += checksum((Table){record, RECORD_WORDS});
}

static void seek(Worker *worker) {
    off_t offset = next_random(&worker->state) % ((INPUT_MB << 20) - RECORD_WORDS * sizeof(uint64_t));
    if (lseek(worker->input, offset, SEEK_SET) != offset) err(1, "seek in the input");
}

// Fifty calls, interleaved. Every read follows a seek, so none reaches the end of the file.
static void mixed_call(Worker *worker, long number) {
    static const char mix[] = "cscricsrtc" "csrcucsrtc" "cscricsrtc" "csrcucsrtc" "csrcicsatc";
    struct rusage usage;
    struct stat status;
    switch (mix[number % (sizeof mix - 1)]) {
    case 'c': return read_clock(worker);
    case 's': return seek(worker);
    case 'r': return read_record(worker);
    case 'a': return append(worker);
    case 'i':
        if (getpid() != worker->pid) errx(1, "the PID changed");
        return;
    case 'u':
        if (getrusage(RUSAGE_SELF, &usage) < 0) err(1, "getrusage");
        return;
    case 't':
        if (stat("input", &status) < 0) err(1, "stat the input");
        worker->sum += status.st_size;
    }
}

// Time that was lost is not made up for.
static void pace(struct timespec *due, struct timespec now) {
    if (now.tv_sec * 1000000000L + now.tv_nsec > due->tv_sec * 1000000000L + due->tv_nsec + ROUND_NS) *due = now;
    if ((due->tv_nsec += ROUND_NS) >= 1000000000L) due->tv_sec++, due->tv_nsec -= 1000000000L;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, due, NULL);
}

static void write_input(uint64_t state) {
    Table input = random_table(INPUT_MB, &state);
    FILE *file = fopen("input", "w");
    if (!file || fwrite(input.words, INPUT_MB << 20, 1, file) != 1 || fclose(file) != 0) err(1, "write the input");
    free(input.words);
}

int main(int argc, char **argv) {
    Size size = size_from(argc, argv);
    long slice = atol(getenv("CHATTY_SLICE") ?: "200");
    int only_appends = strcmp(getenv("CHATTY_CALLS") ?: "", "appends") == 0;
    int is_paced = getenv("CHATTY_PACED") != NULL;
    write_input(stream(size.seed, -1));
    Worker worker = {.log = open_results()};

    worker.index = fork_children(size);
    worker.pid = getpid();
    worker.state = stream(size.seed, worker.index);
    if ((worker.input = open("input", O_RDONLY)) < 0) err(1, "open the input");
    Table table = random_table(size.megabytes, &worker.state);
    double total = 0;
    struct timespec due = {0};
    for (long number = 0; number < size.steps / slice; number++) {
        total += simulate(table, slice, &worker.state);
        only_appends ? append(&worker) : mixed_call(&worker, number);
        if (is_paced && number % ROUND_CALLS == ROUND_CALLS - 1) pace(&due, worker.last_time);
    }
    report(worker.log, worker.index, total, worker.sum ^ checksum(table));
}
