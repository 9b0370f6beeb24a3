/* Reads two pages from a pipe into a private mapping of a file that has only one. */
#include <sys/mman.h>

#include "after-move.h"

enum { PAGE = 4096 };

int main(void) {
    static char bytes[2 * PAGE];
    int ends[2], file = creat("short", 0644);
    if (write(file, bytes, PAGE) != PAGE || close(file)) return 2;
    char *mapped = mmap(NULL, sizeof bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("short", O_RDONLY), 0);
    if (mapped == MAP_FAILED || pipe2(ends, O_NONBLOCK) || write(ends[1], bytes, sizeof bytes) != sizeof bytes) return 2;
    await_move();
    ssize_t first = read(ends[0], mapped, sizeof bytes);
    printf("the read gave %zd, and the next %zd\n", first, read(ends[0], bytes, sizeof bytes));
}
