// RUSAGE_CHILDREN counts only children that were waited for. roam also adds the time that those used away which the kernel
// reaped by itself because SIGCHLD is ignored.
//
// $ roam run
// $ roam run --on n1
//
// With SIGCHLD ignored, a child is never waited for, and so its CPU time does not count among its parent's children's.
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    signal(SIGCHLD, SIG_IGN);
    if (fork() == 0) {
        while (clock() < CLOCKS_PER_SEC)
            for (volatile int i = 0; i < 1000000; i++) {}
        _exit(0);
    }
    wait(NULL);
    usleep(200000);
    struct rusage usage;
    getrusage(RUSAGE_CHILDREN, &usage);
    long ms = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000 + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1000;
    printf("RUSAGE_CHILDREN has %ld ms\n", ms);
    return ms > 100;
}
