// Sets the priority and the CPUs of children as soon as they have been spawned.
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CHILDREN = 200 };

int main(void) {
    int refused = 0, status;
    cpu_set_t cpus;
    pid_t child;
    sched_getaffinity(0, sizeof cpus, &cpus);
    for (int number = 0; number < CHILDREN; number++) {
        if (posix_spawn(&child, "/bin/sleep", NULL, NULL, (char *[]){"sleep", "100", NULL}, NULL)) return 2;
        refused += (number % 2 ? setpriority(PRIO_PROCESS, child, 19) : sched_setaffinity(child, sizeof cpus, &cpus)) != 0;
        kill(child, SIGKILL);
        wait(NULL);
    }
    if (!vfork()) _exit(setpriority(PRIO_PROCESS, getpid(), 19) != 0);
    wait(&status);
    printf("refused for %d of %d new children, and %s to a vfork child for itself\n", refused, CHILDREN, status ? "refused" : "granted");
    return refused || status;
}
