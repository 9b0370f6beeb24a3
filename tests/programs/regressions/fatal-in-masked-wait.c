// A fatal signal that only the mask of a `ppoll` lets through ends the process, also if that has had a second thread.
//
// $ roam run
// $ roam run --on n1
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static void *idle(void *nothing) { return nothing; }

int main(void) {
    int status, child = fork();
    if (child == 0) {
        pthread_t second;
        sigset_t none, term;
        sigemptyset(&none), sigemptyset(&term), sigaddset(&term, SIGTERM);
        if (pthread_create(&second, NULL, idle, NULL) || pthread_join(second, NULL)) return 2;
        sigprocmask(SIG_BLOCK, &term, NULL), raise(SIGTERM);
        return ppoll(NULL, 0, NULL, &none);
    }
    for (int tenth = 0; tenth < 200; tenth++, usleep(100000))
        if (waitpid(child, &status, WNOHANG) == child) return printf("status %d\n", status), status != SIGTERM;
    kill(child, SIGKILL), wait(NULL);
    return puts("it had not ended after 20 s"), 1;
}
