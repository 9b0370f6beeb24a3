// After wait, the CPU time that times gives a parent for its children should be at least what the child read for itself.
// When the processes move, it is now and then a tick less, so that time seems to run backward.
//
// $ roam run --shuffle 20
//
// In each round, a child computes until times shows a tick, and tells its parent what it read. Exits 0 if, after wait,
// no parent reads less for its children than that.
#include <stdio.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 200 };

// Runs in a fresh process, whose children's total starts at zero.
static int reads_less(void) {
    int ends[2];
    struct tms child, parent;
    if (pipe(ends))
        return 1;
    if (fork() == 0) {
        do
            times(&child);
        while (child.tms_utime + child.tms_stime == 0);
        _exit(write(ends[1], &child, sizeof child) < 0);
    }
    close(ends[1]);
    if (read(ends[0], &child, sizeof child) != sizeof child)
        return 1;
    wait(NULL);
    times(&parent);
    return parent.tms_cutime < child.tms_utime || parent.tms_cstime < child.tms_stime;
}

int main(void) {
    int wrong = 0;
    for (int round = 0; round < ROUNDS; round++) {
        if (fork() == 0)
            _exit(reads_less());
        int status = 1;
        wait(&status);
        wrong += status != 0;
    }
    printf("in %d of %d rounds, the parent read fewer ticks than its child had\n", wrong, ROUNDS);
    return wrong != 0;
}
