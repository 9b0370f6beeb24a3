// A process that is continued and at once stopped again stays stopped, also if it has threads and a handler for SIGCONT.
//
// $ roam run
// $ roam run --on n1
//
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

#define ROUNDS 300
#define PATIENCE_MS 10000

static void carry_on(int signal) {}

static void *idle(void *unused) {
    for (;;) pause();
}

static int is_seen_stopped(pid_t child) {
    for (int ms = 0; ms < PATIENCE_MS; ms++, usleep(1000))
        if (waitpid(child, NULL, WUNTRACED | WNOHANG) == child) return 1;
    return 0;
}

int main(void) {
    int ready[2], round = 0;
    char byte;
    if (pipe(ready) != 0) return 2;
    pid_t child = fork();
    if (child == 0) {
        pthread_t thread;
        signal(SIGCONT, carry_on);
        for (int i = 0; i < 3; i++) pthread_create(&thread, NULL, idle, NULL);
        close(ready[1]);
        idle(NULL);
    }
    close(ready[1]);
    if (read(ready[0], &byte, 1) != 0) return 2;
    for (; round < ROUNDS; round++) {
        kill(child, SIGSTOP);
        if (!is_seen_stopped(child)) break;
        usleep(1000);
        if (waitpid(child, NULL, WCONTINUED | WNOHANG) != 0) break;
        kill(child, SIGCONT);
        for (volatile int i = 0; i < round * 2000; i++) continue;
    }
    kill(child, SIGKILL);
    printf("%d of %d stops lasted\n", round, ROUNDS);
    return round < ROUNDS;
}
