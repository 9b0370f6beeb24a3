// A process can enter seccomp's strict mode, and is then killed for any call but read, write, exit and sigreturn.
// In a job the request failed with EINVAL, since the process has the job's filter.
//
// $ roam run
// $ roam run --on n1
//
// Children enter strict mode in both ways. They write a byte, and then either exit or make a call that is not allowed.
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static int status_of_child(int uses_prctl, long last_call) {
    int ends[2], status = -1;
    char byte;
    if (pipe(ends)) return -1;
    if (fork() == 0) {
        if (uses_prctl ? prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT) : syscall(SYS_seccomp, SECCOMP_SET_MODE_STRICT, 0, NULL))
            _exit(1);
        if (write(ends[1], "x", 1) == 1 && read(ends[0], &byte, 1) == 1) syscall(last_call, 7);
        syscall(SYS_exit, 2);
    }
    wait(&status);
    return status;
}

int main(void) {
    int exited = status_of_child(1, SYS_exit), refused = status_of_child(0, SYS_getpid), whole = status_of_child(1, SYS_exit_group);
    printf("the children's statuses are %#x, %#x and %#x\n", exited, refused, whole);
    return exited != W_EXITCODE(7, 0) || refused != SIGKILL || whole != SIGKILL;
}
