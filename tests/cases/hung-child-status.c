// Forks a child that reads its input. Once there is a file named "go" it sends that SIGTERM, and prints the signal of which the
// child has died, as told by SIGCHLD's details, by `waitid` and by `waitpid`.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int told;

static void note(int signal, siginfo_t *info, void *context) {
    told = info->si_status;
}

int main(void) {
    sigaction(SIGCHLD, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    int status;
    while (access("begin", F_OK))
        usleep(50000);
    pid_t child = fork();
    if (child == 0)
        return read(0, &status, 1) != 1;
    while (access("go", F_OK))
        usleep(50000);
    siginfo_t info;
    if (child < 0 || kill(child, SIGTERM) || waitid(P_PID, child, &info, WEXITED | WNOWAIT) || waitpid(child, &status, 0) != child)
        return 2;
    while (!told)
        usleep(10000);
    printf("%d %d %d\n", told, info.si_status, status);
}
