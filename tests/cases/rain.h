// For cases about ignored signals.
#include <signal.h>
#include <sys/prctl.h>
#include <unistd.h>

// Has a child send this process so many SIGWINCH, which it ignores, with that pause before each.
static void start_rain(int count, int gap_us) {
    pid_t parent = getpid();
    if (fork() != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (count-- > 0 && usleep(gap_us) == 0 && kill(parent, SIGWINCH) == 0)
        continue;
    _exit(0);
}
