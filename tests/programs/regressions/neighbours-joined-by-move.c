// Expected to fail.
// Known issue (answer, rare): After a move, an `mremap` across two neighbours can work where natively it fails. Near a limit on memory the opposite can happen.
// Linux keeps two mappings apart that were filled before they became neighbours, and refuses to grow them as one.
// $ roam run --shuffle 0
#include "../check.h"

int main(void) {
    char *area = map_anonymous(8 * PAGE);
    OK(munmap(area + PAGE, 4 * PAGE));
    area[0] = area[5 * PAGE] = 1;
    OK(mremap(area + 5 * PAGE, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, area + PAGE));
    for (int i = 0; i < 4; i++) move_point();
    if (mremap(area, 2 * PAGE, 3 * PAGE, MREMAP_MAYMOVE) != MAP_FAILED) return puts("they grew as one"), 1;
    return passed();
}
