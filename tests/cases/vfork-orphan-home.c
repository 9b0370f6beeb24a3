// Kills a parent that waits in vfork. The orphan then calls vmsplice, which only home can make, and execs. This subreaper sees how it ends.
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

// With an argument the parent is large, and so is copied while its child runs.
int main(int argc, char **argv) {
    static char ballast[64 << 20];
    int born[2], go[2], status;
    char byte = 0;
    if (prctl(PR_SET_CHILD_SUBREAPER, 1) || pipe(born) || pipe(go)) return 2;
    pid_t parent = fork();
    if (parent == 0) {
        memset(ballast, 1, argc > 1 ? sizeof ballast - 1 : 1);
        if (vfork() == 0) _exit(write(born[1], "x", 1) != 1 || read(go[0], &byte, 1) != 1 || vmsplice(born[1], &(struct iovec){&byte, 1}, 1, 0) != 1 || execl("/bin/true", "true", ballast + sizeof ballast - 2, NULL));
        _exit(0);
    }
    if (read(born[0], &byte, 1) != 1 || kill(parent, SIGKILL) || waitpid(parent, NULL, 0) != parent) return 2;
    if (write(go[1], "x", 1) != 1) return 2;
    // It would end by SIGPWR after 20 s.
    int seconds = argc > 1 ? 15 : 3;
    if (poll(&(struct pollfd){born[0], POLLIN}, 1, seconds * 1000) != 1) return printf("the orphan's call has not been made after %d s\n", seconds), 1;
    if (wait(&status) < 0) return 2;
    printf("the orphan's status is %d\n", status);
    return status != 0;
}
