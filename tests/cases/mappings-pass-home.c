/* Makes 2,000 mappings, or as many as it may. Once `go` exists, it makes a call that needs home. */
#include <sys/mman.h>

#include "after-move.h"

int main(void) {
    for (int made = 0; made < 2000; made++) mmap(NULL, 4096, made % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    await_move();
    return munlockall();
}
