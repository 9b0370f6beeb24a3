// Prints the PID of a parent that waits in vfork, and kills it once the file `go` exists. The orphan ends when `end` does, and this
// subreaper sees how.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static int await(const char *file) {
    while (access(file, F_OK)) usleep(20000);
    return 0;
}

// With an argument the parent first computes for that many seconds, which a replay has to repeat.
int main(int argc, char **argv) {
    int status;
    setlinebuf(stdout);
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    pid_t parent = fork();
    if (parent == 0) {
        await("fork");
        while (argc > 1 && clock() < atoi(argv[1]) * CLOCKS_PER_SEC)
            for (volatile int step = 0; step < 100000000; step++) continue;
        if (vfork() == 0) _exit(write(STDOUT_FILENO, "born\n", 5) != 5 || await("end"));
        _exit(0);
    }
    printf("%d\n", parent);
    if (await("go") || kill(parent, SIGKILL) || waitpid(parent, NULL, 0) != parent) return 2;
    puts("orphaned");
    if (wait(&status) < 0) return 2;
    printf("the orphan's status is %d\n", status);
    return status != 0;
}
