// A mapping is still one mapping after a move: it grows with zeros, shrinks and slides as a whole.
#include "check.h"

int main(void) {
    char *area = map_anonymous(4 * MB);
    fill(area, 4 * MB, 1);
    move_point();
    area = OK(mremap(area, 4 * MB, 9 * MB, MREMAP_MAYMOVE));
    CHECK(is_filled(area, 4 * MB, 1) && is_zero(area + 4 * MB, 5 * MB));
    move_point();
    EQ(mremap(area, 9 * MB, MB, 0), area);
    move_point();
    EQ(mremap(area, MB, 2 * MB, 0), area);
    CHECK(is_filled(area, MB, 1) && is_zero(area + MB, MB));

    char *target = map_anonymous(2 * MB);
    fill(target, 2 * MB, 2);
    move_point();
    EQ(mremap(area, 2 * MB, 2 * MB, MREMAP_MAYMOVE | MREMAP_FIXED, target), target);
    move_point();
    CHECK(is_filled(target, MB, 1) && is_zero(target + MB, MB));
    FAILS(mmap(target, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);

    char *block = NULL;
    for (size_t size = MB / 4; size <= 8 * MB; size *= 2) {
        bool first = !block;
        block = realloc(block, size);
        CHECK(first || is_filled(block, size / 2, 3));
        fill(block, size, 3);
        move_point();
    }
    return passed();
}
