// A raw terminal's read ends when VTIME has passed. At home it went on for as long as another thread kept the keeper busy.
//
// $ roam run
//
// Reads short records from a pseudo-terminal, each of which ends by a timeout, while another thread makes one sleep after another.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <termios.h>
#include <time.h>
#include <unistd.h>

// So many sleeps after a timeout's end have taken the keeper as many turns, however slow the machine is.
enum { RECORDS = 20, MOST_LATE = 6, LATE_SLEEPS = 100, DUE_NS = 130000000 };

static _Atomic long due_ns, late_sleeps;

static long now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void *tick(void *unused) {
    while (usleep(1) == 0) late_sleeps += now_ns() > due_ns;
    return NULL;
}

int main(void) {
    int instrument = posix_openpt(O_RDWR | O_NOCTTY), late_reads = 0;
    if (instrument < 0 || unlockpt(instrument)) return 2;
    int line = open(ptsname(instrument), O_RDWR | O_NOCTTY);
    struct termios modes;
    tcgetattr(line, &modes);
    cfmakeraw(&modes);
    modes.c_cc[VMIN] = 2;
    modes.c_cc[VTIME] = 1;
    // The keeper follows the reads of a process that has had a child.
    if (fork() == 0) _exit(0);
    if (tcsetattr(line, TCSAFLUSH, &modes) || pthread_create(&(pthread_t){0}, NULL, tick, NULL)) return 2;
    for (int turn = 0; turn < RECORDS && late_reads <= MOST_LATE; turn++) {
        char record[2];
        due_ns = now_ns() + DUE_NS;
        late_sleeps = 0;
        if (write(instrument, "x", 1) != 1 || read(line, record, sizeof record) != 1) return 2;
        late_reads += late_sleeps > LATE_SLEEPS;
    }
    printf("%d of at most %d reads ended late\n", late_reads, RECORDS);
    return late_reads > MOST_LATE;
}
