// Has 150 MB and prints its PID. Its handler of SIGUSR1 forks, waits for the child, and says so.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

char memory[150 << 20];

static void handle(int signal) {
    pid_t child = fork();
    if (child == 0)
        _exit(0);
    if (waitpid(child, NULL, 0) == child)
        dprintf(STDOUT_FILENO, "forked\n");
}

int main(void) {
    memset(memory, 1, sizeof memory);
    signal(SIGUSR1, handle);
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    for (;;)
        pause();
}
