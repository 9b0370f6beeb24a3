// Calls that a body cannot make give their native results, and the process keeps its state through the trip home.
#include "check.h"
#include <linux/aio_abi.h>

int main(void) {
    char *page = map_anonymous(PAGE);
    fill(page, PAGE, 1);
    move_point();
    FAILS(syscall(1000), ENOSYS);
    OK(mlock(page, PAGE));
    OK(munlock(page, PAGE));
    move_point();
    aio_context_t context = 0;
    long result = syscall(SYS_io_setup, 1, &context);
    printf("io_setup gives %ld\n", result);
    move_point();
    if (result == 0) OK(syscall(SYS_io_destroy, context));
    CHECK(is_filled(page, PAGE, 1));
    return passed();
}
