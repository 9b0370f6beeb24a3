// kill_forkers ROUNDS [adopt]: kills children that are forking, or that have just been born with much of their parent's
// memory, and waits until nothing holds their descriptors. With `adopt` it is the reaper of their orphans.
#include "check.h"

static void fork_for_ever(void) {
    for (;;) status_of(IN_CHILD());
}

int main(int argc, char **argv) {
    if (argc > 2) OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    uint64_t seed = 1;
    char *table = map_anonymous(4 * MB), byte;
    for (int round = 0; round < atoi(argv[1]); round++) {
        int ends[2];
        OK(pipe(ends));
        fill(table, 4 * MB, round);
        pid_t child = IN_CHILD(put(ends[1], "up"), fork_for_ever());
        expect(ends[0], "up");
        OK(close(ends[1]));
        sleep_for(next_random(&seed) % (20 * MS));
        end_child(child);
        EQ(read(ends[0], &byte, 1), 0);
        OK(close(ends[0]));
        while (wait(NULL) > 0) continue;
    }
    return passed();
}
