// Prints the name and the cost in microseconds of each call that a host can answer: the median of many short batches.
// It reads the file `input`, of at least 4 MB.
#include "work.h"
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

enum { BATCHES = 200, BATCH = 50 };

static int input;
static uint64_t state;

static long read_clock(void) { return clock_gettime(CLOCK_MONOTONIC, &(struct timespec){}); }
static long ask_parent(void) { return syscall(SYS_getppid); }
static long ask_usage(void) { return getrusage(RUSAGE_SELF, &(struct rusage){}); }
static long seek(void) { return lseek(input, next_random(&state) % (1 << 20), SEEK_SET); }
static long read_record(void) { return read(input, (char[256]){}, 256) == 256 ? 0 : -1; }
static long ask_status(void) { return stat("input", &(struct stat){}); }
static long nap(void) { return nanosleep(&(struct timespec){0, 100000}, NULL); }

static int compare(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void time_calls(const char *name, long (*call)(void)) {
    double times[BATCHES];
    for (int batch = 0; batch < BATCHES; batch++) {
        struct timespec start, end;
        clock_gettime(CLOCK_MONOTONIC, &start);
        for (int i = 0; i < BATCH; i++)
            if (call() < 0) err(1, "%s", name);
        clock_gettime(CLOCK_MONOTONIC, &end);
        times[batch] = ((end.tv_sec - start.tv_sec) * 1e6 + (end.tv_nsec - start.tv_nsec) / 1e3) / BATCH;
    }
    qsort(times, BATCHES, sizeof *times, compare);
    printf("%s %.3f\n", name, times[BATCHES / 2]);
}

int main(void) {
    if ((input = open("input", O_RDONLY)) < 0) err(1, "open the input");
    time_calls("clock", read_clock);
    time_calls("getppid", ask_parent);
    time_calls("getrusage", ask_usage);
    time_calls("lseek", seek);
    time_calls("read", read_record);
    time_calls("stat", ask_status);
    time_calls("sleep-100us", nap);
}
