// A program that asks one security module how large its label is gives a header and a size of 0. Away, the header stayed
// behind, and the call failed with EFAULT.
//
// $ roam run --on n1
//
#include <errno.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

// Debian 12's headers are older than the call.
enum { GET_SELF_ATTR = 459, ATTR_CURRENT = 100, FLAG_SINGLE = 1, ID_SELINUX = 101 };

int main(void) {
    uint64_t header[4] = {ID_SELINUX};
    uint32_t size = 0;
    int error = syscall(GET_SELF_ATTR, ATTR_CURRENT, header, &size, FLAG_SINGLE) < 0 ? errno : 0;
    // The right answer depends on the kernel and its modules, but both pointers are good.
    printf("%s, with a size of %u\n", strerror(error), size);
    return error == EFAULT;
}
