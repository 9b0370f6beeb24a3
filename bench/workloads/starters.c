// `starters COUNT COMMAND...` forks so many children and prints their PIDs. For each number that it then reads, every child runs
// the command so many times in a row, and it prints "done".
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void serve(int orders, int results, char **command) {
    for (int times, status = 0; read(orders, &times, sizeof times) == sizeof times && times > 0;) {
        while (times-- > 0 && status == 0) {
            if (fork() == 0) _exit(execv(command[0], command));
            wait(&status);
        }
        if (write(results, &status, sizeof status) < 0) break;
    }
    _exit(0);
}

int main(int argc, char **argv) {
    int count = argc > 2 ? atoi(argv[1]) : 0, results[2], times;
    int (*orders)[2] = calloc(count, sizeof *orders);
    if (count < 1 || pipe(results)) return 2;
    for (int at = 0; at < count; at++) {
        if (pipe(orders[at])) return 1;
        pid_t child = fork();
        if (child == 0) serve(orders[at][0], results[1], argv + 2);
        printf("%d%c", child, at + 1 < count ? ' ' : '\n');
    }
    do {
        fflush(stdout);
        if (scanf("%d", &times) != 1) times = 0;
        for (int at = 0; at < count; at++)
            if (write(orders[at][1], &times, sizeof times) < 0) return 1;
        for (int at = 0, status; at < count && times > 0; at++)
            if (read(results[0], &status, sizeof status) != sizeof status || status != 0) return 1;
        puts("done");
    } while (times > 0);
    while (wait(NULL) > 0) {}
}
