// Forks a child that reads its input. Once there is a file named "go" it sends that SIGTERM, and prints the signal of which the
// child has died, as told by `waitpid` and then by a signalfd.
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    sigset_t deaths;
    sigemptyset(&deaths);
    sigaddset(&deaths, SIGCHLD);
    sigprocmask(SIG_BLOCK, &deaths, NULL);
    int signals = signalfd(-1, &deaths, 0), status;
    pid_t child = fork();
    if (child == 0)
        return read(0, &status, 1) != 1 || pause();
    while (access("go", F_OK))
        usleep(50000);
    struct signalfd_siginfo info;
    if (child < 0 || kill(child, SIGTERM) || waitpid(child, &status, 0) != child || read(signals, &info, sizeof info) != sizeof info)
        return 2;
    printf("%d %d\n", status, info.ssi_status);
}
