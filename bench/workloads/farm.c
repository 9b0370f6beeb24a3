// The parent builds a table and forks all its children at once. Each rewrites a fifth of the table, samples it, reads
// all of it, and appends a result.
#include "work.h"

int main(int argc, char **argv) {
    Size size = size_from(argc, argv);
    uint64_t state = stream(size.seed, -1);
    Table table = random_table(size.megabytes, &state);
    int results = open_results();

    long index = fork_children(size);
    state = stream(size.seed, index);
    size_t fifth = table.count / 5;
    for (size_t i = 0; i < fifth; i++) table.words[index % 5 * fifth + i] ^= next_random(&state);
    double total = simulate(table, size.steps, &state);
    report(results, index, total, checksum(table));
}
