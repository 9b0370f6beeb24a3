// `small_point SEED STEPS MS INDEX` computes, sleeps, and prints its index and its result with the index added.
#include "work.h"

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED STEPS MS INDEX");
    uint64_t state = atol(argv[1]);
    for (long step = atol(argv[2]); step > 0; step--) state = next_random(&state);
    if (atol(argv[3]) > 0) usleep(1000 * atol(argv[3]));
    report(STDOUT_FILENO, atol(argv[4]), 0, state + atol(argv[4]));
}
