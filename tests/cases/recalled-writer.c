// The program of recalled-parent, with a mapping of so many BYTES that is executable, and that it has written to.
#include <string.h>
#include <sys/mman.h>

#ifndef BYTES
#define BYTES 4096
#endif

static void *written(char *mapping) {
    return mapping == MAP_FAILED ? mapping : memset(mapping, 1, BYTES);
}

#define mmap(address, length, protection, ...) written(mmap(address, BYTES, (protection) | PROT_WRITE | PROT_EXEC, __VA_ARGS__))
#include "recalled-parent.c"
