// `table_point SEED INDEX STEPS MB` reads the whole file `table` with one fread, and then samples it.
#include "work.h"

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]), bytes = atol(argv[4]) << 20;
    Table table = {malloc(bytes), bytes / sizeof(uint64_t)};
    FILE *file = fopen("table", "r");
    if (!table.words || !file || fread(table.words, bytes, 1, file) != 1) err(1, "read the table");
    fclose(file);
    uint64_t state = stream(atol(argv[1]), index);
    double total = simulate(table, atol(argv[3]), &state);
    report(open_results(), index, total, checksum(table));
}
