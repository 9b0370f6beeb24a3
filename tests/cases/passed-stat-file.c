// Prints the PID of a worker, which computes for a second once the file `go` is there. Another child then opens the worker's
// /proc/PID/stat, and passes that to the parent, which reads it.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int done[2], ends[2];
    char text[1024] = "", path[64];
    if (pipe(done) || socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
    pid_t worker = fork();
    if (worker == 0) {
        while (access("go", F_OK) != 0) usleep(100000);
        while (clock() < CLOCKS_PER_SEC)
            for (volatile int step = 0; step < 1000000; step++) continue;
        _exit(write(done[1], "x", 1) != 1 || pause());
    }
    dprintf(STDOUT_FILENO, "%d\n", worker);

    struct {
        struct cmsghdr header;
        int file;
    } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){text, 1}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    sprintf(path, "/proc/%d/stat", worker);
    if (fork() == 0) _exit(read(done[0], text, 1) != 1 || (rights.file = open(path, O_RDONLY)) < 0 || sendmsg(ends[1], &message, 0) != 1);
    long user = 0, system = 0;
    if (recvmsg(ends[0], &message, 0) == 1 && read(rights.file, text, sizeof text - 1) > 0)
        sscanf(text, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system);
    kill(worker, SIGKILL);
    double seconds = (double)(user + system) / sysconf(_SC_CLK_TCK);
    printf("the stat of a worker that had computed for 1 s gives %.2f s through a descriptor from a socket\n", seconds);
    return seconds < 0.9;
}
