// Prints the PID of a parent that waits in vfork, and kills it once the file `go` exists. The orphan ends when `end` does, and this
// subreaper sees how.
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

static int await(const char *file) {
    while (access(file, F_OK)) usleep(20000);
    return 0;
}

int main(void) {
    int status;
    setlinebuf(stdout);
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    pid_t parent = fork();
    if (parent == 0) {
        await("fork");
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
