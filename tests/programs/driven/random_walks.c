// `random_walks MB` is a floating-point Monte Carlo program that never ends. Each round steps some of its walkers,
// and prints a sum over all of them to the last bit.
#include "check.h"
#include <fenv.h>
#include <math.h>

int main(int argc, char **argv) {
    EQ(argc, 2);
    size_t count = atol(argv[1]) * MB / sizeof(double);
    double *walkers = malloc(count * sizeof(double));
    uint64_t state = 1;
    for (size_t i = 0; i < count; i++) walkers[i] = next_random(&state) * 0x1p-64;
    fesetround(FE_UPWARD);
    for (long round = 0;; round++) {
        for (int step = 0; step < 1000000; step++) {
            double radius = sqrt(-2 * log((next_random(&state) | 1) * 0x1p-64));
            walkers[next_random(&state) % count] += radius * cos(next_random(&state) * 0x1p-63 * M_PI);
        }
        long double sum = 0;
        uint64_t bits = 0;
        for (size_t i = 0; i < count; i++) {
            uint64_t word;
            memcpy(&word, &walkers[i], sizeof word);
            bits = bits * 31 + word;
            sum += walkers[i] * walkers[i];
        }
        dprintf(STDOUT_FILENO, "%ld %La %016lx\n", round, sum, bits);
    }
}
