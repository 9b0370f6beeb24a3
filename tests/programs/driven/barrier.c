// `barrier COUNT pipe|poll|spin` forks that many children. Each computes for a while, and goes on only when all have:
// it learns that from a pipe, by looking at a file now and then, or by looking at it without a pause.
#include "check.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>

static void work(void) {
    clock_t start = clock();
    while (clock() - start < CLOCKS_PER_SEC / 10) compute();
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    int count = atoi(argv[1]), gate[2], status;
    int arrivals = open("arrivals", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
    if (arrivals < 0 || pipe(gate) != 0) return 3;
    for (int child = 0; child < count; child++) {
        if (fork() != 0) continue;
        work();
        char byte = 0;
        struct stat file;
        if (write(arrivals, &byte, 1) != 1) return 4;
        close(gate[1]);
        if (strcmp(argv[2], "pipe") == 0 && read(gate[0], &byte, 1) != 0) return 5;
        while (stat("arrivals", &file) == 0 && file.st_size < count)
            if (strcmp(argv[2], "poll") == 0) usleep(20000);
        return 0;
    }
    close(gate[1]);
    int passed = 0;
    while (wait(&status) > 0) passed += status == 0;
    dprintf(STDOUT_FILENO, "%d passed\n", passed);
}
