// A fast periodic timer whose signal is ignored costs a program nothing, since the kernel drops the signal. Under roam,
// at home or away, such a program makes no progress at all.
//
// $ roam run
// $ roam run --on n1
//
// A child starts a timer that sends it an ignored signal every microsecond, makes ten calls, and exits. The parent only
// watches, and exits 0 if that takes under 5 s.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int call_under_a_timer(void) {
    signal(SIGUSR1, SIG_IGN);
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    struct itimerspec period = {.it_interval.tv_nsec = 1000, .it_value.tv_nsec = 1000};
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &period, NULL))
        return 2;
    for (int count = 0; count < 10; count++)
        getppid();
    return 0;
}

int main(void) {
    double start = now();
    pid_t child = fork();
    if (child < 0)
        return 2;
    if (child == 0)
        _exit(call_under_a_timer());

    int status;
    while (waitpid(child, &status, WNOHANG) == 0) {
        if (now() - start > 5) {
            puts("a child with an ignored timer had not made ten calls after 5 s");
            kill(child, SIGKILL);
            return 1;
        }
        usleep(5000);
    }
    printf("a child with an ignored timer ended with status %#x after %.2f s\n", status, now() - start);
    return status != 0;
}
