// A terminal's modes, size and line discipline, and the signals with which it does job control.
#include "check.h"
#include <termios.h>

static void lead_session(int master) {
    OK(setsid());
    int terminal = OK(open(ptsname(master), O_RDWR)), status;
    CHECK(isatty(terminal));
    EQ(tcgetpgrp(terminal), getpid());
    struct termios modes;
    OK(tcgetattr(terminal, &modes));
    modes.c_lflag = (modes.c_lflag & ~ECHO) | TOSTOP;
    OK(tcsetattr(terminal, TCSANOW, &modes));
    put(master, "typo\x15line\n");
    expect(terminal, "line\n");

    handle(SIGWINCH, count_signal, 0);
    OK(ioctl(master, TIOCSWINSZ, &(struct winsize){.ws_row = 24, .ws_col = 132}));
    EQ(handled, 1);
    struct winsize size;
    OK(ioctl(terminal, TIOCGWINSZ, &size));
    EQ(size.ws_col, 132);

    pid_t background = IN_CHILD({
        OK(setpgid(0, 0));
        signal(SIGTTOU, SIG_IGN);
        put(terminal, "allowed");
        expect(terminal, "yours\n");
        put(terminal, "waiting");
        pause();
    });
    expect(master, "allowed");
    EQ(waitpid(background, &status, WUNTRACED), background);
    EQ(status, W_STOPCODE(SIGTTIN));
    OK(tcsetpgrp(terminal, background));
    OK(kill(background, SIGCONT));
    put(master, "yours\n");
    expect(master, "waiting");
    put(master, "\x03");
    EQ(status_of(background), SIGINT);
}

int main(void) {
    signal(SIGINT, SIG_DFL);
    signal(SIGTTIN, SIG_DFL);
    int master = OK(posix_openpt(O_RDWR | O_NOCTTY));
    OK(unlockpt(master));
    reap(IN_CHILD(lead_session(master)));
    return passed();
}
