// Limits bind wherever the process runs: those on descriptors at home, those on memory in the body.
#include "check.h"

static void limit(int resource, rlim_t value) {
    struct rlimit set = {value, value}, got;
    OK(setrlimit(resource, &set));
    move_point();
    OK(getrlimit(resource, &got));
    CHECK(got.rlim_cur == value && got.rlim_max == value);
}

int main(void) {
    for (int resource = 0; resource < RLIM_NLIMITS; resource++) {
        struct rlimit current;
        OK(getrlimit(resource, &current));
        printf("limit %d: %ld of %ld\n", resource, current.rlim_cur, current.rlim_max);
    }
    OK(close_range(3, ~0U, 0));
    limit(RLIMIT_NOFILE, 5);
    EQ(dup(1), 3);
    EQ(dup(1), 4);
    FAILS(dup(1), EMFILE);

    limit(RLIMIT_AS, 512 * MB);
    FAILS(mmap(NULL, 600 * MB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
    OK(munmap(map_anonymous(300 * MB), 300 * MB));
    reap(IN_CHILD(FAILS(dup(1), EMFILE), CHECK(!malloc(600 * MB))));
    return passed();
}
