// As untraced-child, for a child that clone3 makes.
//
// $ roam run
// $ roam run --on n1
//
// A child that is made with CLONE_UNTRACED sleeps, which the job's filter shows to the keeper.
#include <linux/sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    struct clone_args wishes = {.flags = CLONE_UNTRACED, .exit_signal = SIGCHLD};
    long child = syscall(SYS_clone3, &wishes, sizeof wishes);
    if (child == 0) _exit(usleep(1000) != 0);
    int status = -1;
    waitpid(child, &status, 0);
    printf("the child's status is %#x, and the parent's flags are %#llx\n", status, wishes.flags);
    return status != 0 || wishes.flags != CLONE_UNTRACED;
}
