// A CPU timer that is off keeps its interval over an exec.
//
// $ roam run --on n1
// $ roam run --shuffle 0
//
// Turns a CPU timer off, but leaves it an interval. That has to be there after an exec.
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

int main(int count, char **words) {
    struct itimerval timer = {.it_interval.tv_usec = 7000};
    if (count == 1) return setitimer(ITIMER_PROF, &timer, NULL) || execl(words[0], words[0], "again", NULL);
    getitimer(ITIMER_PROF, &timer);
    printf("after the exec, the interval is %ld us\n", timer.it_interval.tv_usec);
    return timer.it_interval.tv_usec != 7000;
}
