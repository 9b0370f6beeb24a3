// Takes 800 descriptors, starts 300 workers and prints the last one's PID. Once the pipe `go` has a writer, it writes many times to its
// last descriptor. Its status is 1 if most of those writes have stopped it.
#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WRITES = 5000 };

int main(void) {
    int ends[2], last = -1, worker = 0;
    struct rusage before, after;
    if (pipe(ends)) return 2;
    for (int taken = 0; taken < 800; taken++) last = open("/dev/null", O_WRONLY);
    for (int started = 0; started < 300; started++)
        if ((worker = fork()) == 0) close(ends[1]), _exit(read(ends[0], &(char){0}, 1));
    dprintf(1, "%d\n", worker);
    if (open("go", O_RDONLY) < 0) return 2;
    getrusage(RUSAGE_SELF, &before);
    for (int left = WRITES; left > 0; left--)
        if (write(last, "x", 1) != 1) return 2;
    getrusage(RUSAGE_SELF, &after);
    close(ends[1]);
    while (wait(NULL) > 0) {}
    return after.ru_nvcsw - before.ru_nvcsw > WRITES / 2;
}
