// `simulate SEED INDEX MB` reads batches from `generate`, and prints a line for each.
#include "work.h"

int main(int argc, char **argv) {
    if (argc != 4) errx(2, "expected SEED INDEX MB");
    uint64_t state = stream(atol(argv[1]), atol(argv[2]));
    Table table = random_table(atol(argv[3]), &state);
    long steps;
    while (scanf("%ld %lx", &steps, &state) == 2) printf("%.17g\n", simulate(table, steps, &state));
    if (!feof(stdin)) errx(1, "a batch could not be read");
    printf("%016lx\n", checksum(table));
    if (fclose(stdout) != 0) err(1, "write the totals");
}
