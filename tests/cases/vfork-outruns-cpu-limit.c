/* A vfork child gives itself a hard limit of 1 s of CPU time, and computes for 4 s. */
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>

#include "after-move.h"

int main(void) {
    static struct timespec used;
    int status;
    await_move();
    if (vfork() == 0) {
        setrlimit(RLIMIT_CPU, &(struct rlimit){1, 1});
        while (clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used) == 0 && used.tv_sec < 4)
            for (volatile int turn = 0; turn < 1000000; turn++) {}
        _exit(0);
    }
    if (wait(&status) < 0) return 2;
    puts(WIFSIGNALED(status) ? "the child was killed" : "the child computed for 4 s under a limit of 1 s");
}
