/* Lends a page to a pipe, changes the page, and then reads the pipe. */
#include <sys/uio.h>

#include "after-move.h"

int main(void) {
    static char lent = 'a', seen;
    int ends[2];
    *(volatile char *)&lent = 'b';
    if (pipe(ends) || vmsplice(ends[1], &(struct iovec){&lent, 1}, 1, 0) != 1) return 2;
    await_move();
    lent = 'c';
    if (read(ends[0], &seen, 1) != 1) return 2;
    printf("the pipe has %c\n", seen);
}
