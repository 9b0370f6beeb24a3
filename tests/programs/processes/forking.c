// Each child gets the memory that its parent had at the fork, and nothing flows back.
#include "check.h"

static char table[2 * MB];

static int count_descendants(int depth) {
    int count = 1;
    for (int i = 0; i < 2 && depth > 0; i++)
        count += WEXITSTATUS(status_of(IN_CHILD(_exit(count_descendants(depth - 1)))));
    return count;
}

int main(void) {
    fill(table, sizeof table, 1);
    static volatile int seed;
    pid_t children[6];
    for (int i = 0; i < COUNT(children); i++) {
        seed++;
        children[i] = IN_CHILD({
            move_point();
            CHECK(is_filled(table, sizeof table, 1));
            fill(table, sizeof table, 100 + seed);
            move_point();
            CHECK(is_filled(table, sizeof table, 100 + seed));
            // The C library learns a child's thread ID from the kernel's write to its memory.
            EQ(pthread_kill(pthread_self(), 0), 0);
            pthread_mutex_t lock = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
            EQ(pthread_mutex_lock(&lock), 0);
            EQ(lock.__data.__owner, getpid());
            _exit(seed);
        });
    }
    for (int i = 0; i < COUNT(children); i++) EQ(status_of(children[i]), W_EXITCODE(i + 1, 0));
    CHECK(is_filled(table, sizeof table, 1));
    EQ(count_descendants(2), 7);
    return passed();
}
