// Maps pages that cannot be joined until that is refused, and prints their number.
#include "after-move.h"
#include <sys/mman.h>

enum { PAGE = 4096, STEP = 2 * PAGE, MOST = 100000 };

int main(void) {
    char *start = (char *)(1L << 40);
    long made = 0;
    await_move();
    while (made < MOST && mmap(start + made * STEP, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) made++;
    munmap(start, made * STEP);
    printf("%ld mappings\n", made);
}
