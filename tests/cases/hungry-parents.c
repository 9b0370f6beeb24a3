// hungry-parents COUNT: that many parents, which each print the PID of a sleeping child. Once the file `go` is there, each takes 200 MB
// bit by bit, and then computes until its child has ended. `io_setup` pins them to home.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MB = 1 << 20, MEGABYTES = 200 };

static int be_parent(void) {
    pid_t child = fork();
    if (child == 0)
        for (;;) pause();
    syscall(SYS_io_setup, 1, &(long){0});
    dprintf(STDOUT_FILENO, "%d\n", child);
    while (access("go", F_OK) != 0) usleep(50000);
    for (int taken = 0; taken < MEGABYTES; taken++) {
        mmap(NULL, MB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
        for (volatile int step = 0; step < 3000000; step++) continue;
    }
    while (waitpid(child, NULL, WNOHANG) == 0)
        for (volatile int step = 0; step < 3000000; step++) continue;
#ifdef GOES_ON
    dprintf(STDOUT_FILENO, "seen\n");
    sleep(20);
#endif
    return 0;
}

int main(int argc, char **argv) {
    for (int count = atoi(argv[1]); count > 0; count--)
        if (fork() == 0) return be_parent();
    while (wait(NULL) > 0) continue;
}
