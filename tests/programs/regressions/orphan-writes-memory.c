// A process opens its memory, leaves the descriptor to an orphan, and closes its own. The orphan's writes reach it.
// $ roam run --shuffle 50
#include "../check.h"

static volatile char value;

int main(void) {
    int memory = OK(open("/proc/self/mem", O_RDWR)), orders[2], answers[2];
    OK(pipe(orders));
    OK(pipe(answers));
    char next;
    reap(IN_CHILD(if (OK(fork()) == 0) for (close(orders[1]); read(orders[0], &next, 1) == 1; put(answers[1], "x"))
                      EQ(pwrite(memory, &next, 1, (off_t)&value), 1)));
    OK(close(memory));
    for (next = 1; next < 20; next++) {
        usleep(70000);
        EQ(write(orders[1], &next, 1), 1);
        expect(answers[0], "x");
        if (value != next) return puts("a write was lost"), 1;
    }
    return passed();
}
