/* Changes and locks a private page of a file. Then it drops that change, and looks at the page before and after a call that needs home. */
#include <sys/mman.h>

#include "after-move.h"

#define DONTNEED_LOCKED 24

int main(void) {
    int file = creat("input", 0644);
    if (write(file, "file's", 6) != 6 || close(file)) return 2;
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("input", O_RDONLY), 0);
    sprintf(page, "dropped");
    if (mlock(page, 4096)) return 2;
    await_move();
    if (madvise(page, 4096, DONTNEED_LOCKED)) return 2;
    printf("the page has the %s bytes", page);
    munlockall();
    printf(", and then the %s bytes\n", page);
}
