// Writes and reads a file while a timer ticks every 50 ms. Then it writes its PID to the file `ready`, and rewrites 40 MB without end.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

enum { SOME = 4 << 20, MANY = 40 << 20 };
static char sent[MANY], received[SOME];

static void on_tick(int number) {}

int main(void) {
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0644);
    for (int at = 0; at < SOME; at++) sent[at] = at % 251;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_tick, .sa_flags = SA_RESTART}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 50000}, {0, 50000}}, 0);
    if (write(file, sent, SOME) != SOME || pread(file, received, SOME, 0) != SOME || memcmp(sent, received, SOME)) return 1;
    dprintf(open("ready", O_WRONLY | O_CREAT, 0644), "%d\n", getpid());
    while (pwrite(file, sent, MANY, 0) == MANY) {}
    return 1;
}
