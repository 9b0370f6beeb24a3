// The program of recalled-parent, with a mapping that is executable, and that it has written to.
#include <sys/mman.h>

static void *written(char *mapping) {
    if (mapping != MAP_FAILED)
        *mapping = 1;
    return mapping;
}

#define mmap(address, length, protection, ...) written(mmap(address, length, (protection) | PROT_WRITE | PROT_EXEC, __VA_ARGS__))
#include "recalled-parent.c"
