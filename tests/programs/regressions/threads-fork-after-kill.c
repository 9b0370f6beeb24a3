// A signal to a process group reaches every child, even if one thread forks while another has stopped for that signal.
//
// $ roam run --on n1
// $ roam run
//
// Three threads fork all the time, until their process group is sent SIGTERM. Exits 0 if in none of the rounds a child outlives that.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static int alive[2];

static void *breed(void *is_first) {
    for (int count = 0; count < 100; count++) {
        if (count == 1 && is_first) (void)!write(alive[1], "", 1);
        if (fork() == 0) break;
    }
    for (;;) pause();
}

int main(void) {
    int rounds = 0, survived = 0;
    for (char byte; rounds < 80 && survived < 3; rounds++) {
        if (pipe(alive)) return 2;
        pthread_t thread;
        pid_t group = fork();
        if (group == 0) setpgid(0, 0), pthread_create(&thread, 0, breed, 0), pthread_create(&thread, 0, breed, 0), breed(alive);
        close(alive[1]);
        if (read(alive[0], &byte, 1) != 1) return 2;
        usleep(rand() % 5000);
        kill(-group, SIGTERM);
        waitpid(group, 0, 0);
        // The pipe hangs up when the last of the group has gone.
        if (poll(&(struct pollfd){alive[0], POLLIN}, 1, 6000) == 0) survived++, kill(-group, SIGKILL);
        close(alive[0]);
    }
    printf("a child outlived its group's SIGTERM in %d of %d rounds\n", survived, rounds);
    return survived != 0;
}
