// For cases about a child's CPU time.
#include <time.h>
#include <unistd.h>

static void compute_a_second_and_exit(void) {
    while (clock() < CLOCKS_PER_SEC)
        for (volatile int i = 0; i < 1000000; i++) {}
    _exit(0);
}
