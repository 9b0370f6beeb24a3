// The untouched pages of a private mapping show later writes to the file, by the process itself or by another.
#include "check.h"

int main(void) {
    int file = OK(open("/tmp", O_TMPFILE | O_RDWR, 0600)), told[2];
    OK(ftruncate(file, 3 * PAGE));
    OK(pipe(told));
    volatile char *bytes = OK(mmap(NULL, 3 * PAGE, READ_WRITE, MAP_PRIVATE, file, 0));
    bytes[2 * PAGE] = 'p';
    for (char round = 'a'; round < 'd'; round++) {
        sleep_for(30 * MS);
        EQ(pwrite(file, &round, 1, 0), 1);
        EQ(bytes[0], round);

        sleep_for(30 * MS);
        pid_t writer = IN_CHILD({
            EQ(pwrite(file, &round, 1, PAGE), 1);
            EQ(pwrite(file, &round, 1, 2 * PAGE), 1);
            put(told[1], "written");
        });
        expect(told[0], "written");
        EQ(bytes[PAGE], round);
        EQ(bytes[2 * PAGE], 'p');
        reap(writer);
    }
    return passed();
}
