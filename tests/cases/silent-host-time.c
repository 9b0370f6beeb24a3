// Prints the PID of a child that computes, and when that has ended, its CPU time in hundredths of a second.
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    pid_t child = fork();
    if (child == 0)
        for (;;) continue;
    dprintf(STDOUT_FILENO, "%d\n", child);
    struct rusage usage;
    if (wait4(child, NULL, 0, &usage) != child) return 2;
    printf("%ld\n", (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 100 + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 10000);
}
