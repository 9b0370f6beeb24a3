// The heap goes on growing and shrinking from where it was.
#include "check.h"

int main(void) {
    char *start = sbrk(0);
    for (int i = 0; i < 6; i++) {
        EQ(sbrk(100001), start + i * 100001);
        fill(start + i * 100001, 100001, i);
        move_point();
        EQ(syscall(SYS_brk, 0), start + (i + 1) * 100001);
    }
    for (int i = 0; i < 6; i++) CHECK(is_filled(start + i * 100001, 100001, i));

    OK(brk(start));
    move_point();
    EQ(sbrk(MB), start);
    CHECK(is_zero(start + PAGE, MB - PAGE));
    EQ(syscall(SYS_brk, PAGE), start + MB);

    char *blocks[2000];
    for (int i = 0; i < COUNT(blocks); i++) {
        fill(blocks[i] = malloc(i + 1), i + 1, i);
        if (i % 500 == 0) move_point();
    }
    for (int i = 0; i < COUNT(blocks); i++) CHECK(is_filled(blocks[i], i + 1, i));
    return passed();
}
