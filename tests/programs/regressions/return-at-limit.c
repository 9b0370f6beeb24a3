// A process that has used up its `ulimit -v` cannot come home, since the deputy's own pages count against that limit. So
// whatever needs home then hangs for ever: here the core dump after a failed malloc.
//
// $ roam run --on n1
//
// Sets a limit on its address space, as `ulimit -v` does, and allocates until malloc fails. Then it aborts, as a C++ program
// does for bad_alloc, with core dumps allowed. Its parent exits 0 if it sees that end.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PATIENCE_SECONDS = 30 };
static void *volatile latest;

int main(void) {
    pid_t child = fork();
    if (child == 0) {
        struct rlimit memory = {100 << 20, 100 << 20}, core = {1 << 20, 1 << 20};
        if (setrlimit(RLIMIT_AS, &memory) || setrlimit(RLIMIT_CORE, &core))
            _exit(2);
        while ((latest = malloc(1000)))
            continue;
        abort();
    }
    int status;
    for (int tenths = 0; waitpid(child, &status, WNOHANG) == 0; tenths++, usleep(100000))
        if (tenths == 10 * PATIENCE_SECONDS) {
            printf("the child had not ended %d s after it ran out of memory\n", PATIENCE_SECONDS);
            kill(child, SIGKILL);
            return 1;
        }
    printf("the child ended with status %#x\n", status);
    return !WIFSIGNALED(status) || WTERMSIG(status) != SIGABRT;
}
