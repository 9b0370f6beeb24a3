// Its vfork child writes the parent's PID to the file `pid`, and sleeps.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    if (vfork() == 0) dprintf(creat("pid", 0644), "%d\n", getppid()), _exit(sleep(30));
}
