// No call has a negative number, though the kernel uses -1 to say that a thread is in none.
#include "check.h"

int main(void) {
    long numbers[] = {-1, -2, -512, INT32_MIN, UINT32_MAX};
    for (int i = 0; i < COUNT(numbers); i++) {
        FAILS(syscall(numbers[i]), ENOSYS);
        move_point();
    }
    return passed();
}
