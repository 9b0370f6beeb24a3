// Says its PID, and then takes lines from its input. It is small enough to be frozen for a whole move.
#include <stdio.h>
#include <sys/random.h>
#include <unistd.h>

static char ballast[160 << 10];

int main(void) {
    char line[16];
    if (getrandom(ballast, sizeof ballast, 0) < 0) return 2;
    printf("%d\n", getpid());
    fflush(stdout);
    while (read(0, line, sizeof line) > 0) {}
    return 0;
}
