/* Computes with 200 MB of a larger array, and prints a dot now and then. Its handler uses 4 MB more. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { USED = 200 << 20, FURTHER = 4 << 20 };

char array[USED + FURTHER];

static void on_signal(int signal) {
    memset(array, 1, FURTHER);
    if (write(1, "\nhandled\n", 9) < 0) _exit(2);
}

int main(void) {
    memset(array + FURTHER, 1, USED);
    signal(SIGUSR1, on_signal);
    dprintf(1, "%d\n", getpid());
    while (write(1, ".", 1) == 1)
        for (volatile int step = 0; step < 50000000; step++) {}
}
