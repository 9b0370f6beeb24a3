// Runtimes reserve terabytes and touch a few pages; others make thousands of small mappings. Both must move.
#include "check.h"

int main(void) {
    size_t size = 1L << 40, step = size / 16;
    char *vast = OK(mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    OK(mprotect(vast, step, READ_WRITE));
    for (size_t at = 0; at < size; at += step) {
        OK(mprotect(vast + at, PAGE, READ_WRITE));
        fill(vast + at, PAGE, at);
    }
    char *many = map_anonymous(2000 * PAGE);
    for (int i = 0; i < 2000; i++) {
        many[i * PAGE] = i;
        if (i % 2) OK(mprotect(many + i * PAGE, PAGE, PROT_READ));
    }
    move_point();
    move_point();

    for (size_t at = 0; at < size; at += step) CHECK(is_filled(vast + at, PAGE, at));
    for (int i = 0; i < 2000; i++) EQ(many[i * PAGE], (char)i);
    unsigned char resident;
    OK(mincore(vast + step / 2, PAGE, &resident));
    EQ(resident & 1, 0);
    return passed();
}
