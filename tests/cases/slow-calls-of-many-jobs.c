// Prints the PIDs of two children and its own. Once the file `go` is there, each reads 64 MB at a time.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

static char bytes[64 << 20];

int main(void) {
    int zero = open("/dev/zero", O_RDONLY);
    pid_t first = fork(), second = first ? fork() : 0;
    if (second)
        dprintf(STDOUT_FILENO, "%d %d %d\n", first, second, getpid());
    while (access("go", F_OK) != 0) usleep(100000);
    while (read(zero, bytes, sizeof bytes) > 0) {}
}
