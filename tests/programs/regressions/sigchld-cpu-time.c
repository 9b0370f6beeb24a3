// Inside a job CPU time counts wherever it was spent. But si_utime and si_stime in a SIGCHLD lack all that the child used away.
//
// $ roam run
// $ roam run --on n1
//
// SIGCHLD says how much CPU time the child has used.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile long ticks = -1;

static void note(int signal, siginfo_t *info, void *context) { ticks = info->si_utime + info->si_stime; }

int main(void) {
    sigaction(SIGCHLD, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    if (fork() == 0) {
        while (clock() < 2 * CLOCKS_PER_SEC)
            for (volatile int i = 0; i < 1000000; i++) {}
        _exit(0);
    }
    wait(NULL);
    while (ticks < 0) usleep(1000);
    double seconds = (double)ticks / sysconf(_SC_CLK_TCK);
    printf("SIGCHLD gives %.2f s for a child that computed for 2 s\n", seconds);
    return seconds < 1.5 || seconds > 2.5;
}
