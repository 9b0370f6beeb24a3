// General registers, flags and the red zone below the stack pointer hold across a call and across a long loop.
#include "check.h"

#define EACH(do) do(rbx, 0) do(rdx, 1) do(r8, 2) do(r9, 3) do(r10, 4) do(r12, 5) do(r13, 6) do(r14, 7)
#define LOAD(name, slot) "mov " #slot "*8(%%r15), %%" #name "\n"
#define STORE(name, slot) "mov %%" #name ", " #slot "*8(%%r15)\n"
#define NAME(name, slot) #name,

enum { CARRY = 1, DIRECTION = 1 << 10 };

int main(void) {
    for (int round = 0; round < 4; round++) {
        uint64_t values[10];
        fill(values, sizeof values, round);
        register uint64_t *base __asm__("r15") = values;
        // clang-format off
        __asm__ volatile(
            "sub $256, %%rsp; mov 64(%%r15), %%rax; mov %%rax, -128(%%rsp)\n"
            EACH(LOAD) "stc; std\n" MOVE_POINT_ASM
            "mov $30000000, %%ecx; 1: dec %%ecx; jnz 1b\n"
            EACH(STORE) "mov -128(%%rsp), %%rax; mov %%rax, 64(%%r15)\n"
            "pushf; pop 72(%%r15); cld; add $256, %%rsp"
            : : "r"(base) : EACH(NAME) "cc", MOVE_POINT_CLOBBERS);
        // clang-format on
        CHECK(is_filled(values, 9 * 8, round));
        EQ(values[9] & (CARRY | DIRECTION), CARRY | DIRECTION);
    }
    return passed();
}
