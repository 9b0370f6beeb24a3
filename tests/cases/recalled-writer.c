// The program of recalled-parent, with a mapping that is writable.
#include <sys/mman.h>

#define mmap(address, length, protection, ...) mmap(address, length, (protection) | PROT_WRITE, __VA_ARGS__)
#include "recalled-parent.c"
