// A read from a terminal or a serial line in raw mode waits for VMIN bytes, or ends after VTIME. Under roam, even with no move
// at all, each SIGCHLD that the program ignores makes it return early with fewer bytes, or start its timeout again.
//
// $ roam run
// $ roam run --on n1
//
// Reads from a pseudo-terminal while children end. No signal has a handler.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <termios.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void set_raw(int line, int least_bytes, int tenths) {
    struct termios modes;
    tcgetattr(line, &modes);
    cfmakeraw(&modes);
    modes.c_cc[VMIN] = least_bytes;
    modes.c_cc[VTIME] = tenths;
    if (tcsetattr(line, TCSAFLUSH, &modes))
        exit(2);
}

// A child that sends so many bytes after so long, and ends.
static void send_later(int instrument, int milliseconds, int bytes) {
    if (fork() == 0) {
        usleep(milliseconds * 1000);
        if (bytes && write(instrument, "01234567", bytes) != bytes)
            _exit(2);
        usleep(100000);
        _exit(0);
    }
}

int main(void) {
    int instrument = posix_openpt(O_RDWR | O_NOCTTY);
    if (instrument < 0 || unlockpt(instrument))
        return 2;
    int line = open(ptsname(instrument), O_RDWR | O_NOCTTY);
    char record[16];

    set_raw(line, sizeof record, 0);
    send_later(instrument, 300, 8);
    send_later(instrument, 1000, 8);
    int got = read(line, record, sizeof record);
    sleep(2);

    set_raw(line, 0, 10);
    for (int child = 1; child <= 10; child++)
        send_later(instrument, 500 * child, 0);
    double start = now();
    int got_in_silence = read(line, record, sizeof record);
    double waited = now() - start;

    printf("VMIN of 16 gave %d bytes, and VTIME of 1 s ended after %.1f s\n", got, waited);
    // A timeout that starts again just once is let pass, as that of a socket is.
    return got != 16 || got_in_silence != 0 || waited < 0.9 || waited > 2.5;
}
