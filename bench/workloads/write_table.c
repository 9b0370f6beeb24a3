// `write_table SEED MB` writes the file `table`, which every table_point reads.
#include "work.h"

int main(int argc, char **argv) {
    if (argc != 3) errx(2, "expected SEED MB");
    uint64_t state = stream(atol(argv[1]), -1);
    Table table = random_table(atol(argv[2]), &state);
    FILE *file = fopen("table", "w");
    if (!file || fwrite(table.words, sizeof(uint64_t), table.count, file) != table.count || fclose(file) != 0)
        err(1, "write the table");
}
