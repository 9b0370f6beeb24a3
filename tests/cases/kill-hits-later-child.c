// Blocks SIGUSR1. Once the file "sent" is there and that signal is pending, runs a command with no signal blocked.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    sigset_t request, before, pending;
    int status;
    sigemptyset(&request);
    sigaddset(&request, SIGUSR1);
    sigprocmask(SIG_BLOCK, &request, &before);
    dprintf(creat("pid", 0644), "%d\n", getpid());
    while (access("sent", F_OK) != 0 || sigpending(&pending) != 0 || !sigismember(&pending, SIGUSR1))
        usleep(20000);
    if (fork() == 0) {
        sigprocmask(SIG_SETMASK, &before, NULL);
        _exit(execlp("cp", "cp", "pid", "saved", NULL));
    }
    wait(&status);
    printf("the command that saves the work ended with: %s\n",
           WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : status ? "an error" : "success");
    return status != 0;
}
