// Workers wake together and compute, each beside or inside a vfork, so that most are held. Then they are killed, and the
// children that they leave have to end.
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 8 };

int main(void) {
    int alive[2];
    pid_t workers[WORKERS];
    if (pipe(alive)) return 2;
    for (int i = 0; i < WORKERS; i++) {
        if ((workers[i] = fork()) < 0) return 2;
        if (workers[i] > 0) continue;
        close(STDOUT_FILENO);
        for (sleep(1);; wait(NULL)) {
            for (volatile int turn = 0; turn < 3000000; turn++) continue;
            if (vfork() == 0) _exit(usleep(50000));
        }
    }
    close(alive[1]);
    sleep(5);
    for (int i = 0; i < WORKERS; i++) kill(workers[i], SIGKILL);
    int have_ended = poll(&(struct pollfd){alive[0], POLLIN}, 1, 20000) == 1;
    puts(have_ended ? "the orphans of held parents ran to their ends" : "an orphan has not ended after 20 s");
    return !have_ended;
}
