// Each of several children reads two bytes from a pseudo-terminal. The first byte comes late, and before the second another
// thread sends its own process a SIGWINCH. That wakes the reader, whose priority is low, so the sender is the first to look for it.
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <termios.h>
#include <unistd.h>

enum { READERS = 10, TIMEOUT_TENTHS = 50 };

static int instrument;

static void *send_record(void *index) {
    usleep((TIMEOUT_TENTHS + 10 + (long)index) * 100000);
    if (write(instrument, "x", 1) != 1) _exit(2);
    usleep(20000);
    kill(getpid(), SIGWINCH);
    // A change of mask makes a thread look for signals.
    sigset_t others;
    sigemptyset(&others);
    sigaddset(&others, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &others, NULL);
    usleep(200000);
    if (write(instrument, "x", 1) != 1) _exit(2);
    return NULL;
}

static int read_record(long index) {
    if (unlockpt(instrument = posix_openpt(O_RDWR | O_NOCTTY))) return 2;
    int line = open(ptsname(instrument), O_RDWR | O_NOCTTY);
    struct termios modes;
    tcgetattr(line, &modes);
    cfmakeraw(&modes);
    modes.c_cc[VMIN] = 2;
    modes.c_cc[VTIME] = TIMEOUT_TENTHS;
    if (tcsetattr(line, TCSANOW, &modes) || pthread_create(&(pthread_t){0}, NULL, send_record, (void *)index)) return 2;
    if (sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0})) return 2;
    return read(line, (char[2]){0}, 2) != 2;
}

int main(void) {
    int split = 0, status;
    for (long index = 0; index < READERS; index++)
        if (fork() == 0) _exit(read_record(index));
    while (wait(&status) > 0) split += status != 0;
    printf("%d of %d records were split\n", split, READERS);
    return split != 0;
}
