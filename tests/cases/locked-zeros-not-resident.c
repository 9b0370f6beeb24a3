/* Locks pages that hold only zeros, and later counts those that are resident. */
#include <sys/mman.h>

#include "after-move.h"

enum { PAGES = 8, LEN = PAGES * 4096 };

int main(void) {
    unsigned char states[PAGES];
    int resident = 0;
    char *locked = mmap(NULL, LEN, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mlock(locked, LEN)) return 2;
    await_move();
    if (mincore(locked, LEN, states)) return 2;
    for (int page = 0; page < PAGES; page++) resident += states[page] & 1;
    printf("%d of %d locked pages are resident\n", resident, PAGES);
}
