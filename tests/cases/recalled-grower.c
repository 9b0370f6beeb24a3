// Forks a child that sleeps, maps the file "table", and prints both PIDs. Once there is a file named "fill" it fills 48 MB, and at
// once writes to the table. Exits 0 when the child ends by SIGPWR.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORDS = 6 << 20 };

int main(void) {
    pid_t child = fork();
    if (child == 0)
        return close(1) || sleep(100);
    volatile unsigned long *words = malloc(WORDS * sizeof *words), word = 1;
    int table = open("table", O_RDWR), status;
    if (child < 0 || !words || mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, table, 0) == MAP_FAILED)
        return 2;
    dprintf(1, "%d %d\n", getpid(), child);
    while (access("fill", F_OK))
        usleep(200000);
    for (long index = 0; index < WORDS; index++) {
        word ^= word << 13, word ^= word >> 7, word ^= word << 17;
        words[index] = word;
    }
    dprintf(1, "grown\n");
    return write(table, "1", 1) != 1 || wait(&status) != child || !WIFSIGNALED(status) || WTERMSIG(status) != SIGPWR;
}
