// An ignored signal cuts no call short, even if the process has a signalfd for it.
//
// $ roam run
//
// The first thread makes long writes to a pipe, while the second drains that and keeps trying the signalfd.
#include "rain.h"
#include <pthread.h>
#include <stdio.h>
#include <sys/signalfd.h>

enum { WRITES = 30 };

static int ends[2], signals;
static char bytes[1 << 18];

static void *drain(void *unused) {
    for (char piece[8192]; read(ends[0], piece, sizeof piece) > 0;)
        for (int count = 0; count < 8; count++) (void)!read(signals, piece, sizeof(struct signalfd_siginfo));
    return NULL;
}

int main(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGWINCH);
    signals = signalfd(-1, &set, SFD_NONBLOCK);
    start_rain(100000, 200);
    if (pipe(ends) || pthread_create(&(pthread_t){0}, NULL, drain, NULL)) return 2;
    int cut = 0;
    for (int count = 0; count < WRITES; count++) cut += write(ends[1], bytes, sizeof bytes) != sizeof bytes;
    printf("%d of %d writes were cut short\n", cut, WRITES);
    return cut != 0;
}
