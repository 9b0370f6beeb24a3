// Waits, without a call, for somebody to change the first byte at BUFFER from outside. Then it reads into that buffer
// from a descriptor that it has never opened. A host asks for a file to be lent before it sends such a read home.
#include "check.h"

#define BUFFER ((volatile char *)0x10000000)
#define DESCRIPTOR 50

int main(void) {
    OK(mmap((void *)BUFFER, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    while (!*BUFFER) {}
    (void)!pread(DESCRIPTOR, (void *)BUFFER, 64, 0);
    for (;;) {}
}
