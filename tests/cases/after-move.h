/* For the programs that after-move.sh runs. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

/* Returns once the process is where the case wants it. */
static inline void await_move(void) {
    setvbuf(stdout, NULL, _IONBF, 0);
    int ready = creat("ready", 0644);
    dprintf(ready, "%d\n", getpid());
    close(ready);
    while (access("go", F_OK)) usleep(20000);
}
