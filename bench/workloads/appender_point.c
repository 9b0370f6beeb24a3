// `appender_point SEED INDEX STEPS MB` appends to the shared log after every slice of work, and adds one to a counter
// under flock as it starts and as it ends. APPENDER_SLICE is the number of steps in a slice: as many as take a
// millisecond give 1,000 appends a CPU second.
#include "work.h"
#include <sys/file.h>

static void add_to_counter(void) {
    long count;
    int counter = open("counter", O_RDWR);
    if (counter < 0 || flock(counter, LOCK_EX) < 0) err(1, "lock the counter");
    if (pread(counter, &count, sizeof count, 0) != sizeof count) err(1, "read the counter");
    count++;
    if (pwrite(counter, &count, sizeof count, 0) != sizeof count) err(1, "write the counter");
    close(counter);
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]), steps = atol(argv[3]), slice = atol(getenv("APPENDER_SLICE") ?: "1000");
    add_to_counter();
    int log = open_results();
    uint64_t state = stream(atol(argv[1]), index);
    Table table = random_table(atol(argv[4]), &state);
    for (long number = 0; number < steps / slice; number++) report(log, index, simulate(table, slice, &state), number);
    report(log, index, 0, checksum(table));
    add_to_counter();
}
