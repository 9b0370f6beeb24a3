// System call number -1 should fail with ENOSYS, like any other that does not exist. Away from home it fails with 513,
// a code that is private to the kernel.
//
// $ roam run --on n1
//
// Makes system call number -1. Exits 0 if it fails with ENOSYS.
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    long result = syscall(-1L);
    int error = errno;
    printf("call -1 returned %ld with errno %d (ENOSYS is %d)\n", result, error, ENOSYS);
    return !(result == -1 && error == ENOSYS);
}
