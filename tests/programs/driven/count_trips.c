// Prints each kind of call that a host can answer inside the process, and how often the thread slept in 1,000 of them.
// It reads the file `input`.
#include "check.h"

static int input;
static char buffer[512];

static long read_on(void) { return read(input, buffer, 100); }
static long read_at(void) { return pread(input, buffer, 100, 7); }
static long seek(void) { return lseek(input, 5, SEEK_SET); }
static long status(void) { return fstat(input, (void *)buffer); }
static long path_status(void) { return stat("input", (void *)buffer); }
static long missing(void) { return access("missing", F_OK) + 1; }
static long terminal(void) { return isatty(input); }
static long user(void) { return getuid(); }
static long parent(void) { return getppid(); }
static long usage(void) { return getrusage(RUSAGE_THREAD, (void *)buffer); }
static long cpu_clock(void) { return clock(); }
static long thread_clock(void) { return now(CLOCK_THREAD_CPUTIME_ID); }

static long sleeps(void) {
    struct rusage usage;
    OK(getrusage(RUSAGE_SELF, &usage));
    return usage.ru_nvcsw;
}

#define COUNT_TRIPS(call) \
    ({ \
        for (int i = 0; i < 100; i++) OK(call()); \
        long before = sleeps(); \
        for (int i = 0; i < 1000; i++) OK(call()); \
        printf(#call " %ld\n", sleeps() - before); \
    })

int main(void) {
    input = OK(open("input", O_RDONLY));
    COUNT_TRIPS(read_on), COUNT_TRIPS(read_at), COUNT_TRIPS(seek), COUNT_TRIPS(status), COUNT_TRIPS(terminal);
    COUNT_TRIPS(path_status), COUNT_TRIPS(missing), COUNT_TRIPS(user), COUNT_TRIPS(parent);
    COUNT_TRIPS(usage), COUNT_TRIPS(cpu_clock), COUNT_TRIPS(thread_clock);
}
