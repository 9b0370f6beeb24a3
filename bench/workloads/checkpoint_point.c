// `checkpoint_point SEED INDEX STEPS MB` works in four stages. After each it replaces the file `checkpoint`, of 256 kB,
// and prints a line.
#include "work.h"

enum { STAGES = 4, TALLIES = 32 << 10 };

static double tallies[TALLIES];

static void write_checkpoint(void) {
    FILE *file = fopen("checkpoint.new", "w");
    if (!file || fwrite(tallies, sizeof tallies, 1, file) != 1 || fclose(file) != 0) err(1, "write a checkpoint");
    if (rename("checkpoint.new", "checkpoint") < 0) err(1, "replace the checkpoint");
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]), steps = atol(argv[3]) / STAGES;
    uint64_t state = stream(atol(argv[1]), index);
    Table table = random_table(atol(argv[4]), &state);
    double total = 0;
    for (int stage = 1; stage <= STAGES; stage++) {
        for (long i = 0; i < TALLIES; i++) tallies[i] += total += simulate(table, (steps + i) / TALLIES, &state);
        write_checkpoint();
        report(STDOUT_FILENO, index, total, stage == STAGES ? checksum(table) : 0);
    }
}
