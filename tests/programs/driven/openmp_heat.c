// Heat spreading through a plate, with OpenMP: a barrier at every step, a dynamic schedule, tasks and a reduction.
#include <omp.h>

#include "check.h"

#define SIDE 1000
#define STEPS 2000

static double plates[2][SIDE][SIDE];

static long fibonacci(int n) {
    long one, other;
    if (n < 2) return n;
    if (n < 20) return fibonacci(n - 1) + fibonacci(n - 2);
#pragma omp task shared(one)
    one = fibonacci(n - 1);
    other = fibonacci(n - 2);
#pragma omp taskwait
    return one + other;
}

int main(void) {
    uint64_t seed = 1, digest = 0;
    for (int i = 0; i < SIDE * SIDE; i++) plates[0][i / SIDE][i % SIDE] = next_random(&seed) % 1000;
    omp_set_num_threads(4);
#pragma omp parallel
    {
        for (int step = 0; step < STEPS; step++) {
            double(*from)[SIDE] = plates[step % 2], (*to)[SIDE] = plates[1 - step % 2];
#pragma omp for schedule(dynamic, 16)
            for (int y = 1; y < SIDE - 1; y++)
                for (int x = 1; x < SIDE - 1; x++)
                    to[y][x] = (from[y - 1][x] + from[y + 1][x] + from[y][x - 1] + from[y][x + 1]) / 4;
        }
#pragma omp for reduction(+ : digest)
        for (int y = 0; y < SIDE; y++)
            for (int x = 0; x < SIDE; x++) digest += plates[0][y][x] * 1e9;
#pragma omp single
        printf("%d threads, fibonacci %ld\n", omp_get_num_threads(), fibonacci(36));
    }
    printf("centre %a, digest %lx\n", plates[0][SIDE / 2][SIDE / 2], digest);
}
