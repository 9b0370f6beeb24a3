// `generate SEED INDEX STEPS` prints a line `STEPS STATE` for each batch that `simulate` is to work on.
#include "work.h"

enum { BATCH = 1000 };

int main(int argc, char **argv) {
    if (argc != 4) errx(2, "expected SEED INDEX STEPS");
    uint64_t state = ~stream(atol(argv[1]), atol(argv[2]));
    for (long left = atol(argv[3]); left > 0; left -= BATCH)
        printf("%ld %016lx\n", left < BATCH ? left : BATCH, next_random(&state));
    if (fclose(stdout) != 0) err(1, "write the batches");
}
