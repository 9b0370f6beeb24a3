// Prints the PIDs of two children and its own. Once the file `go` is there, the children write 64 MB at a time. Their parent then
// makes ten writes of so many MEGABYTES, and says so.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

#ifndef MEGABYTES
#define MEGABYTES 3
#endif

enum { SOME = MEGABYTES << 20, MANY = 64 << 20 };
static char bytes[MANY];

static void await_go(void) {
    while (access("go", F_OK) != 0) usleep(100000);
}

int main(void) {
    int zero = open("/dev/zero", O_WRONLY);
    pid_t children[2];
    for (int index = 0; index < 2; index++)
        if ((children[index] = fork()) == 0)
            for (await_go();;) (void)!write(zero, bytes, MANY);
    dprintf(STDOUT_FILENO, "%d %d %d\n", children[0], children[1], getpid());
    await_go();
    sleep(2);
    for (int round = 0; round < 10; round++) (void)!write(zero, bytes, SOME);
    dprintf(STDOUT_FILENO, "written\n");
}
