/* Locks 64 KB. Then it lowers its limit on locked memory, or with an argument tries to grow them past that limit. Then it unlocks them. */
#include <sys/mman.h>
#include <sys/resource.h>

#include "after-move.h"

#define LOCKED (64 << 10)

static int limit(rlim_t bytes) { return setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){bytes, bytes}); }

int main(int count, char **words) {
    char *memory = mmap(NULL, LOCKED, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (limit(LOCKED) || mlock(memory, LOCKED)) return 2;
    await_move();
    if (count > 1)
        printf(mremap(memory, LOCKED, 2 * LOCKED, MREMAP_MAYMOVE) == MAP_FAILED ? "growth refused" : "grown past its limit");
    else
        printf(limit(0) ? "limit kept" : "limit lowered");
    puts(munlockall() ? ", not unlocked" : ", unlocked");
}
