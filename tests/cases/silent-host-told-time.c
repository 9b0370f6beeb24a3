// Prints the PID of a child that computes, and keeps sending its CPU clock. When that has ended, compares the last with its usage.
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int ends[2];
    clock_t told_us = 0;
    if (pipe(ends)) return 2;
    pid_t child = fork();
    while (child == 0) {
        for (volatile int turn = 0; turn < 2000000; turn++) continue;
        told_us = clock();
        if (write(ends[1], &told_us, sizeof told_us) < 0) return 2;
    }
    close(ends[1]);
    dprintf(STDOUT_FILENO, "%d\n", child);
    while (read(ends[0], &told_us, sizeof told_us) > 0) continue;
    struct rusage usage;
    if (wait4(child, NULL, 0, &usage) != child) return 2;
    long used_us = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000000 + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
    printf("a child had told of %ld us, and wait4 gives %ld\n", told_us, used_us);
    // Each part is rounded down.
    return used_us + 100 < told_us;
}
