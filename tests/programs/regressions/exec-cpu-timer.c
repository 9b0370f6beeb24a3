// ITIMER_PROF and ITIMER_VIRTUAL survive an exec. They are lost if the exec is made away.
//
// $ roam run --on n1
//
// Limits a program's CPU time as small wrappers do: sets ITIMER_PROF to 0.3 s, and execs it. Timers survive an exec.
// Exits 0 if the program, which would compute for 3 s, is ended by SIGPROF.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
    int status;
    if (count > 1) {
        while (clock() < 3 * CLOCKS_PER_SEC)
            for (volatile int turn = 0; turn < 1000000; turn++)
                ;
        return 0;
    }
    if (fork() == 0) {
        setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = 300000}, NULL);
        execl(words[0], words[0], "compute", NULL);
        _exit(2);
    }
    wait(&status);
    int is_ended = WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF;
    puts(is_ended ? "the timer ended the program" : "the timer of 0.3 s was lost: the program computed for 3 s");
    return !is_ended;
}
