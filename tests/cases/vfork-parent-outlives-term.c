// Sends SIGTERM to a launcher whose vfork child is waiting for input, and gives it five seconds to end.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int ready[2], input[2], status = 0;
    char byte = 0;
    if (pipe(ready) || pipe(input))
        return 2;
    pid_t launcher = fork();
    if (launcher == 0) {
        close(input[1]);
        if (vfork() == 0)
            _exit(write(ready[1], &byte, 1) != 1 || read(input[0], &byte, 1) != 0);
        _exit(0);
    }
    if (read(ready[0], &byte, 1) != 1 || usleep(500000) || kill(launcher, SIGTERM))
        return 2;
    for (int look = 0; look < 100 && waitpid(launcher, &status, WNOHANG) == 0; look++)
        usleep(50000);
    puts(status == SIGTERM ? "SIGTERM ended the launcher" : "the launcher had not ended by SIGTERM after 5 s");
    return status != SIGTERM;
}
