// Advice that /proc/PID/maps does not show still acts after a move, and dropped pages read as zeros.
#include "check.h"

int main(void) {
    char *wiped = map_anonymous(PAGE), *unforked = map_anonymous(PAGE), *dropped = map_anonymous(4 * MB);
    char *freed = map_anonymous(PAGE);
    fill(wiped, PAGE, 1);
    fill(unforked, PAGE, 2);
    fill(dropped, 4 * MB, 3);
    fill(freed, PAGE, 4);
    OK(madvise(wiped, PAGE, MADV_WIPEONFORK));
    OK(madvise(unforked, PAGE, MADV_DONTFORK));
    OK(madvise(dropped, MB, MADV_DONTDUMP));
    OK(madvise(freed, PAGE, MADV_FREE));
    fill(freed, PAGE, 5);
    move_point();

    reap(IN_CHILD({
        CHECK(is_zero(wiped, PAGE));
        FAILS(mprotect(unforked, PAGE, PROT_READ), ENOMEM);
        move_point();
        CHECK(is_zero(wiped, PAGE) && is_filled(dropped, 4 * MB, 3));
    }));
    CHECK(is_filled(wiped, PAGE, 1) && is_filled(unforked, PAGE, 2) && is_filled(freed, PAGE, 5));

    OK(madvise(dropped + MB, 3 * MB, MADV_DONTNEED));
    CHECK(is_zero(dropped + MB, 2 * MB));
    move_point();
    move_point();
    CHECK(is_filled(dropped, MB, 3) && is_zero(dropped + MB, 3 * MB));
    return passed();
}
