/* Stores to a page of shared memory, and asks whether that is resident. With an argument it populates a shared mapping instead. */
#include <sys/mman.h>
#include <sys/stat.h>

#include "after-move.h"

int main(int count, char **words) {
    unsigned char resident;
    struct stat status;
    int file = memfd_create("shared", 0);
    await_move();
    if (ftruncate(file, 4096)) return 2;
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | (count > 1 ? MAP_POPULATE : 0), file, 0);
    if (count == 1) *page = 1;
    if (mincore(page, 4096, &resident) || fstat(file, &status)) return 2;
    printf("the page is %s and %s\n", resident & 1 ? "resident" : "not resident", status.st_blocks ? "allocated" : "not allocated");
}
