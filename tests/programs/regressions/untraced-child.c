// Crash reporters make a child with CLONE_UNTRACED. It inherits the job's filters, and yet has to be able to write, sleep and exec.
//
// $ roam run
// $ roam run --on n1
//
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static char stack[1 << 16] __attribute__((aligned(16))), report[8192];

static void *idle(void *unused) {
    for (;;) pause();
}

static int child(void *unused) {
    if (write(open("/dev/null", O_WRONLY), report, sizeof report) != sizeof report) return 1;
    if (usleep(1000) != 0) return 2;
    execl("/bin/true", "true", NULL);
    return 3;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL);
    int status = -1;
    waitpid(clone(child, stack + sizeof stack, CLONE_UNTRACED | SIGCHLD, NULL), &status, 0);
    printf("the child's status is %#x\n", status);
    return status != 0;
}
