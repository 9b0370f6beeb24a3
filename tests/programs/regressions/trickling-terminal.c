// A raw terminal's VTIME starts again with each byte. Away, it is counted from the start of the read if an ignored signal or a move
// comes in between, so the read returns early with the bytes that it has.
//
// $ roam run --on n1
//
// Reads two bytes from a pseudo-terminal. The first comes late, and a child ends before the second.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <termios.h>
#include <unistd.h>

static void send_later(int instrument, int milliseconds) {
    if (fork() != 0) return;
    usleep(milliseconds * 1000);
    if (write(instrument, "x", 1) != 1) _exit(2);
    usleep(100000);
    _exit(0);
}

int main(void) {
    int instrument = posix_openpt(O_RDWR | O_NOCTTY);
    if (instrument < 0 || unlockpt(instrument)) return 2;
    int line = open(ptsname(instrument), O_RDWR | O_NOCTTY);
    struct termios modes;
    tcgetattr(line, &modes);
    cfmakeraw(&modes);
    modes.c_cc[VMIN] = 2;
    modes.c_cc[VTIME] = 20;
    if (tcsetattr(line, TCSAFLUSH, &modes)) return 2;

    send_later(instrument, 2200);
    send_later(instrument, 2600);
    char record[2];
    int got = read(line, record, sizeof record);
    printf("the read gave %d of 2 bytes\n", got);
    return got != 2;
}
