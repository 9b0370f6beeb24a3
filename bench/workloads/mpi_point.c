// `mpi_point SEED INDEX STEPS MB` is a serial run of a program that is linked with Open MPI, as most physics codes are.
#include "work.h"

// Declared here, so that only the library is needed and not its headers.
int MPI_Init(int *argc, char ***argv);
int MPI_Finalize(void);

int main(int argc, char **argv) {
    if (MPI_Init(&argc, &argv) != 0) errx(1, "start MPI");
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]);
    uint64_t state = stream(atol(argv[1]), index);
    Table table = random_table(atol(argv[4]), &state);
    double total = simulate(table, atol(argv[3]), &state);
    report(open_results(), index, total, checksum(table));
    return MPI_Finalize();
}
