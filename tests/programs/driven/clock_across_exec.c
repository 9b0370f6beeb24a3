// Says that it is ready, and at a line of input reads the monotonic clock and execs itself to read it again.
#include "check.h"

int main(int count, char **words) {
    if (count > 1) {
        long before = atol(words[1]);
        BETWEEN(now(CLOCK_MONOTONIC), before, before + 60 * SECOND);
        return passed();
    }
    dprintf(1, "ready %d\n", getpid());
    expect(0, "\n");
    char reading[32];
    sprintf(reading, "%ld", now(CLOCK_MONOTONIC));
    OK(execl("/proc/self/exe", words[0], reading, NULL));
}
