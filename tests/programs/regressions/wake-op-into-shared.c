// A private `FUTEX_WAKE_OP` may have its second word in shared memory.
// $ roam run --on n1
#include <linux/futex.h>

#include "../check.h"

int main(void) {
    static int first;
    int *second = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    int adding = FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_EQ, 0);
    if (syscall(SYS_futex, &first, FUTEX_WAKE_OP_PRIVATE, 1, 1, second, adding)) return printf("futex: %m\n"), 1;
    EQ(*second, 5);
    return passed();
}
