// A copy from one part of a file to its end does not come up short for an ignored signal or a move.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 20
//
// Appends a file to itself in one call, while ignored signals come.
#include "rain.h"
#include <stdio.h>
#include <sys/mman.h>

enum { BYTES = 64 << 20 };

int main(void) {
    int file = memfd_create("twice", 0);
    if (ftruncate(file, BYTES)) return 2;
    start_rain(10000, 500);
    usleep(50000);
    long copied = copy_file_range(file, &(off_t){0}, file, &(off_t){BYTES}, 2 * BYTES, 0);
    printf("%ld of %d bytes were copied\n", copied, BYTES);
    return copied != BYTES;
}
