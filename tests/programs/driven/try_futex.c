// Forks and at once waits for a futex in shared memory that has another value, again and again until it gets SIGUSR1.
// With any argument it computes between the waits instead.
#include "check.h"
#include <linux/futex.h>

int main(int argc, char **argv UNUSED) {
    int *word = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    handle(SIGUSR1, count_signal, SA_RESTART);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    while (argc > 1 && !handled) {
        for (int round = 0; round < 30; round++) compute();
        FAILS(syscall(SYS_futex, word, FUTEX_WAIT, 1, NULL, NULL, 0), EAGAIN);
    }
    for (unsigned seed = 1; !handled;) {
        pid_t child = IN_CHILD(getppid());
        for (volatile int steps = rand_r(&seed) % 100000; steps > 0; steps--) {}
        FAILS(syscall(SYS_futex, word, FUTEX_WAIT, 1, NULL, NULL, 0), EAGAIN);
        reap(child);
    }
    return passed();
}
