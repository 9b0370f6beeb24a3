// Children are born beside busy siblings, and get a `kill` half a second later. The first call of each blocks that signal, which is
// SIGRTMIN with an argument and otherwise SIGTERM. Prints how many died, and how many took it with another code than SI_USER.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BUSY = 3, CHILDREN = 4 };

int main(int count, char **words) {
    int number = count > 1 ? SIGRTMIN : SIGTERM, busy[BUSY], children[CHILDREN], dead = 0, wrong = 0, status;
    siginfo_t info;
    sigset_t one;
    sigemptyset(&one), sigaddset(&one, number);
    for (int i = 0; i < BUSY; i++)
        if (!(busy[i] = fork())) for (;;) {}
    sleep(1);
    for (int i = 0; i < CHILDREN; i++)
        if (!(children[i] = fork())) sigprocmask(SIG_BLOCK, &one, 0), sigwaitinfo(&one, &info), _exit(info.si_code != SI_USER);
    usleep(500000);
    for (int i = 0; i < CHILDREN; i++) kill(children[i], number);
    sleep(1);
    for (int i = 0; i < BUSY; i++) kill(busy[i], SIGKILL);
    for (int i = 0; i < CHILDREN; i++) waitpid(children[i], &status, 0), dead += WIFSIGNALED(status), wrong += WEXITSTATUS(status);
    printf("%d %d\n", dead, wrong);
}
