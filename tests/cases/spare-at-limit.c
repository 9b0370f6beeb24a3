// Lowers its limit on processes, forks until that is reached, and prints the number of its children.
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef LIMIT
#define LIMIT 12
#endif

int main(void) {
    int ends[2], children = 0;
    if (pipe(ends) || setrlimit(RLIMIT_NPROC, &(struct rlimit){LIMIT, LIMIT}))
        return 2;
    for (pid_t child; children < 100 && (child = fork()) >= 0; children++)
        if (child == 0) {
            close(ends[1]);
            _exit(read(ends[0], ends, 1));
        }
    close(ends[1]);
    while (wait(NULL) > 0) {
    }
    printf("%d\n", children);
    return 0;
}
