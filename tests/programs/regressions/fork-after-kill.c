// A signal to a process group reaches every child: one that comes before a fork ends the parent first. When the parent is
// away, its deputy can fork with the signal already waiting. The child then outlives Ctrl-C, `kill -- -GROUP` or `timeout`.
//
// $ roam run --on n1
//
// A process that blocks no signal forks children all the time. Its whole process group is sent SIGTERM, as Ctrl-C or
// `timeout` would do. Exits 0 if in none of 150 rounds a child outlives that.
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int rounds = 150, survived = 0;
    for (int round = 0; round < rounds; round++) {
        int alive[2];
        char byte;
        if (pipe(alive))
            return 2;
        pid_t group = fork();
        if (group == 0) {
            setpgid(0, 0);
            for (int count = 0; count < 500; count++) {
                if (count == 2)
                    (void)!write(alive[1], "", 1);
                if (fork() == 0)
                    break;
            }
            for (;;)
                pause();
        }
        close(alive[1]);
        if (read(alive[0], &byte, 1) != 1)
            return 2;
        usleep(rand() % 5000);
        kill(-group, SIGTERM);
        waitpid(group, NULL, 0);
        // The pipe hangs up when the last of the group has gone.
        if (poll(&(struct pollfd){alive[0], POLLIN}, 1, 3000) == 0) {
            survived++;
            kill(-group, SIGKILL);
        }
        close(alive[0]);
        if (survived == 5)
            rounds = round + 1;
    }
    printf("a child outlived its group's SIGTERM in %d of %d rounds\n", survived, rounds);
    return survived != 0;
}
