// Thread-local variables, errno and the GS base live in registers that a signal frame does not hold.
#include "check.h"
#include <asm/prctl.h>

static __thread char local[10000];
static uint64_t behind_gs = 0x1122334455667788;

int main(void) {
    fill(local, sizeof local, 1);
    OK(syscall(SYS_arch_prctl, ARCH_SET_GS, &behind_gs));
    errno = EDOM;
    move_point();
    EQ(errno, EDOM);
    CHECK(is_filled(local, sizeof local, 1));

    uint64_t value, base;
    __asm__ volatile("mov %%gs:0, %0" : "=r"(value));
    EQ(value, behind_gs);
    OK(syscall(SYS_arch_prctl, ARCH_GET_GS, &base));
    EQ(base, &behind_gs);
    OK(syscall(SYS_arch_prctl, ARCH_GET_FS, &base));
    EQ(base, pthread_self());
    return passed();
}
