// `sweep_point SEED INDEX STEPS MB` is one point of a parameter sweep. All its memory is its own.
#include "work.h"

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]);
    uint64_t state = stream(atol(argv[1]), index);
    Table table = random_table(atol(argv[4]), &state);
    double total = simulate(table, atol(argv[3]), &state);
    report(STDOUT_FILENO, index, total, checksum(table));
}
