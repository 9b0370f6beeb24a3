// A launcher starts copies of appender_point, and checks that each has added two to their counter.
#include "work.h"

int main(int argc, char **argv) {
    long count = 0;
    int counter = open("counter", O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
    if (counter < 0 || write(counter, &count, sizeof count) != sizeof count) err(1, "write the counter");
    long started = launch(size_from(argc, argv), "./appender_point");
    if (pread(counter, &count, sizeof count, 0) != sizeof count) err(1, "read the counter");
    if (count != 2 * started) errx(1, "the counter is %ld after %ld processes", count, started);
}
