// Forks and at once waits for a futex in shared memory that has another value, again and again until it gets SIGUSR1.
#include "check.h"
#include <linux/futex.h>

int main(void) {
    int *word = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    handle(SIGUSR1, count_signal, SA_RESTART);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (unsigned seed = 1; !handled;) {
        pid_t child = IN_CHILD(getppid());
        for (volatile int steps = rand_r(&seed) % 100000; steps > 0; steps--) {}
        FAILS(syscall(SYS_futex, word, FUTEX_WAIT, 1, NULL, NULL, 0), EAGAIN);
        reap(child);
    }
    return passed();
}
