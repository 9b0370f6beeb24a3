// As threaded-terminal, but the other thread may take the ignored signal. The read then looked as if it had timed out.
//
// $ roam run
//
// Each of many children reads two bytes from a pseudo-terminal while another thread ticks. The first byte comes late, and a
// SIGWINCH before the second.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <termios.h>
#include <unistd.h>

enum { READERS = 40, TIMEOUT_TENTHS = 50 };

static void *tick(void *unused) {
    while (usleep(100) == 0) continue;
    return NULL;
}

static int read_record(int instrument) {
    int line = open(ptsname(instrument), O_RDWR | O_NOCTTY);
    struct termios modes;
    tcgetattr(line, &modes);
    cfmakeraw(&modes);
    modes.c_cc[VMIN] = 2;
    modes.c_cc[VTIME] = TIMEOUT_TENTHS;
    if (tcsetattr(line, TCSANOW, &modes) || pthread_create(&(pthread_t){0}, NULL, tick, NULL)) return 2;
    return read(line, (char[2]){0}, 2) != 2;
}

int main(void) {
    int instruments[READERS], split = 0, status;
    pid_t readers[READERS];
    for (int index = 0; index < READERS; index++) {
        if (unlockpt(instruments[index] = posix_openpt(O_RDWR | O_NOCTTY))) return 2;
        if ((readers[index] = fork()) == 0) _exit(read_record(instruments[index]));
    }
    sleep(TIMEOUT_TENTHS / 10 + 2);
    for (int index = 0; index < READERS; index++) {
        if (write(instruments[index], "x", 1) != 1) return 2;
        usleep(20000);
        kill(readers[index], SIGWINCH);
        usleep(50000);
        if (write(instruments[index], "x", 1) != 1) return 2;
        split += waitpid(readers[index], &status, 0) < 0 || status != 0;
    }
    printf("%d of %d records were split\n", split, READERS);
    return split != 0;
}
