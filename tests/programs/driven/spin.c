// Computes for ever without a call. It does all that a program can to survive SIGPWR: `spin ignore|handle|block`.
#include "check.h"

int main(int argc, char **argv) {
    const char *defence = argc > 1 ? argv[1] : "";
    if (strcmp(defence, "ignore") == 0) signal(SIGPWR, SIG_IGN);
    if (strcmp(defence, "handle") == 0) handle(SIGPWR, count_signal, 0);
    if (strcmp(defence, "block") == 0) change_mask(SIG_BLOCK, SIGPWR);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    while (true) compute();
}
