// Appends 1, 2, 3, ... to the file `counted` until SIGTERM, computing in between. Prints the last number written.
#include "check.h"

int main(void) {
    handle(SIGTERM, count_signal, 0);
    int fd = OK(open("counted", O_WRONLY | O_CREAT | O_APPEND, 0644));
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    long count = 0;
    while (!handled) {
        OK(dprintf(fd, "%ld\n", ++count));
        if (count % 50 == 0) compute();
    }
    printf("%ld\n", count);
}
