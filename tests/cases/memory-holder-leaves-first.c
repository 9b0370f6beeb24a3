// Starts 100 workers, takes as many descriptors as its argument says, opens the last worker's memory and prints that one's PID. It
// writes there once the file `go` exists. Its status is 1 if the worker has not seen that.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile char written;

int main(int count, char **words) {
    int ends[2], worker = 0, status;
    char path[64];
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    if (setrlimit(RLIMIT_NOFILE, &limit) || pipe(ends)) return 2;
    for (int started = 0; started < 100; started++)
        if ((worker = fork()) == 0) close(ends[1]), _exit(read(ends[0], path, 1) || !written);
    for (int left = atoi(words[1]); left > 0; left--)
        if (dup(ends[0]) < 0) return 2;
    sprintf(path, "/proc/%d/mem", worker);
    int memory = open(path, O_RDWR);
    dprintf(1, "%d\n", worker);
    while (access("go", F_OK)) usleep(20000);
    if ( pwrite(memory, "x", 1, (off_t)&written) != 1) return 2;
    close(ends[1]);
    return waitpid(worker, &status, 0) == worker && WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
