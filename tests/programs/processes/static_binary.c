// A statically linked program, which no preloaded library could reach.
#include "check.h"
#include <sys/auxv.h>

int main(void) {
    EQ(getauxval(AT_BASE), 0);
    char *block = malloc(MB);
    fill(block, MB, 1);
    long before = now(CLOCK_MONOTONIC);
    move_point();
    reap(IN_CHILD(CHECK(is_filled(block, MB, 1))));
    BETWEEN(now(CLOCK_MONOTONIC) - before, 1, 60 * SECOND);
    return passed();
}
