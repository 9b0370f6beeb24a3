// Says its PID, and then takes its input: by `splice` if that is its argument, and otherwise by `read`.
// It is small enough to be frozen for a whole move.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

static char ballast[160 << 10];

int main(int count, char **words) {
    int ends[2], splices = count > 1 && !strcmp(words[1], "splice");
    if (getrandom(ballast, sizeof ballast, 0) < 0 || pipe(ends)) return 2;
    dprintf(1, "%d\n", getpid());
    while ((splices ? splice(0, NULL, ends[1], NULL, 16, 0) : read(0, ballast, 16)) > 0) {}
    return 0;
}
