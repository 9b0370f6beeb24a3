// Every SSE, AVX and AVX-512 register that this CPU has, mask registers included, survives a move.
#include "check.h"

#define LOW "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15"
#define ALL LOW ",16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"
#define FOR(list, instruction) ".irp n," list "\n" instruction "\n.endr\n"
#define HOLD MOVE_POINT_ASM "mov $30000000, %%ecx; 1: dec %%ecx; jnz 1b\n"
#define OPERANDS : : "b"(in), "d"(out) : MOVE_POINT_CLOBBERS

static uint8_t in[32 * 64 + 8 * 2], out[sizeof in];

// Each is a function of its own so that the compiler keeps nothing in a vector register meanwhile.
__attribute__((noipa)) static size_t hold_sse(void) {
    __asm__ volatile(FOR(LOW, "movdqu \\n*16(%0), %%xmm\\n") HOLD FOR(LOW, "movdqu %%xmm\\n, \\n*16(%1)") OPERANDS);
    return 16 * 16;
}

__attribute__((noipa)) static size_t hold_avx(void) {
    __asm__ volatile(FOR(LOW, "vmovdqu \\n*32(%0), %%ymm\\n") HOLD FOR(LOW, "vmovdqu %%ymm\\n, \\n*32(%1)") OPERANDS);
    return 16 * 32;
}

__attribute__((noipa)) static size_t hold_avx512(void) {
    // clang-format off
    __asm__ volatile(
        FOR(ALL, "vmovdqu64 \\n*64(%0), %%zmm\\n") FOR("0,1,2,3,4,5,6,7", "kmovw 2048+\\n*2(%0), %%k\\n") HOLD
        FOR(ALL, "vmovdqu64 %%zmm\\n, \\n*64(%1)") FOR("0,1,2,3,4,5,6,7", "kmovw %%k\\n, 2048+\\n*2(%1)") OPERANDS);
    // clang-format on
    return sizeof in;
}

static void check(size_t (*hold)(void)) {
    for (int round = 0; round < 3; round++) {
        fill(in, sizeof in, round);
        CHECK(is_filled(out, hold(), round));
    }
}

int main(void) {
    check(hold_sse);
    if (__builtin_cpu_supports("avx")) check(hold_avx);
    if (__builtin_cpu_supports("avx512f")) check(hold_avx512);
    return passed();
}
