/* Advises half of a shared mapping, is moved to the node that is named, takes the advice back, and remaps the whole. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HALF = 64 << 10 };

int main(int count, char **words) {
    char command[80], *memory = mmap(NULL, 2 * HALF, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (madvise(memory, HALF, MADV_SEQUENTIAL)) return 2;
    if (count > 1) {
        snprintf(command, sizeof command, "roam move %d %s >&2", getpid(), words[1]);
        if (system(command)) return 2;
    }
    if (madvise(memory, HALF, MADV_NORMAL)) return 2;
    if (mremap(memory, 2 * HALF, 8 * HALF, MREMAP_MAYMOVE) == MAP_FAILED) return printf("mremap: %m\n"), 1;
    puts("it was remapped");
}
