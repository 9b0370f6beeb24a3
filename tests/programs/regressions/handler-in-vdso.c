// A signal interrupts the first instructions of time() or clock_gettime() at home, and the process moves while the handler
// runs. On the host the handler returns into the middle of other code, and the process dies of SIGSEGV.
//
// $ roam run --shuffle 10
//
// Computes until a time is up, and so calls time() often. A timer's handler does a few milliseconds of work, as one that
// saves a checkpoint or prints progress does. Exits 0 if it gets to the end.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile long *handlers;
static void work(int signal) {
    for (volatile int count = 0; count < 3000000; count++)
        ;
    ++*handlers;
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 3000}, NULL);
}

int main(void) {
    static long count;
    int status;
    time_t start = time(NULL);
    handlers = &count;
    if (fork() == 0) {
        signal(SIGALRM, work);
        work(0);
        while (time(NULL) < start + 15)
            ;
        _exit(0);
    }
    wait(&status);
    if (WIFSIGNALED(status))
        printf("it was killed by signal %d after %ld s\n", WTERMSIG(status), time(NULL) - start);
    else
        printf("it ended with status %d after %ld s\n", WEXITSTATUS(status), time(NULL) - start);
    return status != 0;
}
