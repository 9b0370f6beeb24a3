// crowd ALL CALLERS: forks ALL children, and prints the PIDs of the first CALLERS. The others only sleep.
// After a first line of input the callers append to `log` six times a second, beside a timer of 2 Hz. A second line says how many
// children are about to be lost. Once those are reaped it prints "seen", has the rest end, and prints how many ended well.
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t ticks;

static void tick(int signal) { ticks += signal == SIGALRM; }

static int call_until_closed(int stop) {
    signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500000}, {0, 1 + getpid() * 7919L % 500000}}, NULL);
    int log = open("log", O_WRONLY | O_APPEND | O_CREAT, 0644), appends = 0;
    while (poll(&(struct pollfd){stop, POLLIN, 0}, 1, 200) <= 0) appends += write(log, "\n", 1);
    return ticks == 0 || appends == 0;
}

int main(int count, char **words) {
    int go[2], stop[2], status, lost, well = 0;
    if (count != 3 || pipe(go) || pipe(stop)) return 2;
    for (int index = 0; index < atoi(words[1]); index++) {
        int is_caller = index < atoi(words[2]), child = fork();
        if (child < 0) return 2;
        if (child == 0) {
            close(go[1]);
            close(stop[1]);
            _exit(read(is_caller ? go[0] : stop[0], &status, 1) != 0 || (is_caller && call_until_closed(stop[0])));
        }
        if (is_caller) dprintf(1, "%d ", child);
    }
    dprintf(1, "\n");
    getchar();
    close(go[1]);
    if (scanf("%d", &lost) != 1) return 2;
    while (lost-- > 0)
        if (wait(&status) < 0 || status != SIGPWR) return 1;
    dprintf(1, "seen\n");
    close(stop[1]);
    while (wait(&status) > 0) well += status == 0;
    dprintf(1, "%d\n", well);
}
