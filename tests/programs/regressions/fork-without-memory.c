// A fork that the kernel refuses for lack of memory should fail with ENOMEM, so that the program can react. Away from
// home it seems to succeed instead, and the child is killed at once.
//
// $ roam run --on n1
//
// Maps more than the machine has, without touching any of it, and forks. Exits 0 if the fork fails with ENOMEM or its
// child lives. The kernel refuses such a fork under the default vm.overcommit_memory=0.
#include <errno.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    struct sysinfo machine;
    sysinfo(&machine);
    // Each piece passes the overcommit check. They merge into one mapping, which does not pass it again at the fork.
    size_t piece = ((machine.totalram + machine.totalswap) * machine.mem_unit / 4 * 3) & ~(size_t)0x1fffff;
    for (int count = 0; count < 3; count++)
        if (mmap(NULL, piece, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) {
            printf("mmap failed: %m\n");
            return 2;
        }

    pid_t child = fork();
    if (child == 0)
        _exit(0);
    if (child < 0) {
        int error = errno;
        printf("fork failed: %m\n");
        return error != ENOMEM;
    }
    int status;
    waitpid(child, &status, 0);
    if (WIFSIGNALED(status))
        printf("fork succeeded, and the child was killed by signal %d\n", WTERMSIG(status));
    else
        printf("fork succeeded, and the child exited with %d\n", WEXITSTATUS(status));
    return status != 0;
}
