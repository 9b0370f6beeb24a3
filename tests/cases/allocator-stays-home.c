// `allocator-stays-home MB` allocates a scratch file of that size in memory, says so, and computes for ever with under 1 MB of its own.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
    if (posix_fallocate(memfd_create("scratch", 0), 0, atol(argv[1]) << 20) != 0) return 1;
    dprintf(1, "allocated\n");
    for (;;) {}
}
