// The rounding mode, sticky exceptions, flush-to-zero and the x87 stack survive a move.
#include "check.h"
#include <fenv.h>
#include <xmmintrin.h>

static volatile double one = 1, three = 3, tiny = 1e-308;

int main(void) {
    int modes[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST};
    for (int i = 0; i < COUNT(modes); i++) {
        fesetround(modes[i]);
        feclearexcept(FE_ALL_EXCEPT);
        feraiseexcept(FE_DIVBYZERO | FE_OVERFLOW);
        unsigned mxcsr = _mm_getcsr();
        move_point();
        EQ(_mm_getcsr(), mxcsr);
        EQ(fegetround(), modes[i]);
        EQ(fetestexcept(FE_DIVBYZERO | FE_OVERFLOW | FE_INVALID), FE_DIVBYZERO | FE_OVERFLOW);
        printf("%a %a %La\n", one / three, -one / three, (long double)one / three);
    }

    _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
    move_point();
    CHECK(tiny / three == 0);

    long double in[8], out[8];
    for (int i = 0; i < 8; i++) in[i] = (long double)one / (i + 3);
    // clang-format off
    __asm__ volatile(
        ".irp n,0,1,2,3,4,5,6,7\n fldt \\n*16(%0)\n .endr\n" MOVE_POINT_ASM
        ".irp n,7,6,5,4,3,2,1,0\n fstpt \\n*16(%1)\n .endr\n"
        : : "b"(in), "d"(out) : MOVE_POINT_CLOBBERS);
    // clang-format on
    for (int i = 0; i < 8; i++) CHECK(in[i] == out[i]);
    return passed();
}
