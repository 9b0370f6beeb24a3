// Event loops set their SIGCHLD handler after the fork, and then look whether the child has ended already. If it has not, they
// wait for the signal. So that must come, even if the child was ending just as the handler was set.
//
// $ roam run
//
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define ROUNDS 200
// The keeper follows a thread for fewer calls than this after a fork.
#define CALLS 270

static volatile sig_atomic_t is_told;

static void tell(int signal) { is_told = 1; }

static void *idle(void *unused) {
    for (;;) pause();
}

static long now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL);
    // The delay homes in on the instant at which the child can first be reaped.
    long delay_us = 100;
    for (int round = 0; round < ROUNDS; round++) {
        int go[2];
        char byte;
        signal(SIGCHLD, SIG_DFL);
        is_told = 0;
        if (pipe(go) != 0) return 2;
        pid_t child = fork();
        if (child == 0) close(go[1]), _exit(read(go[0], &byte, 1));
        for (int call = 0; call < CALLS; call++) getppid();
        close(go[0]), close(go[1]);
        for (long end = now_us() + delay_us; now_us() < end;) continue;

        signal(SIGCHLD, tell);
        if (waitpid(child, NULL, WNOHANG) == child) {
            delay_us -= 10;
            continue;
        }
        delay_us += 10;
        for (long end = now_us() + 10000000; !is_told; usleep(100))
            if (now_us() > end) return printf("the end of child %d was never signalled\n", round), 1;
        waitpid(child, NULL, 0);
    }
    puts("each child was reaped at once, or its end was signalled");
}
