/* Gives the advice with this number for some of its memory, and waits for the file `end`. */
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    char *memory = mmap(NULL, 1 << 16, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *memory = 1;
    if (madvise(memory, 1 << 16, atoi(words[1]))) return 2;
    close(creat("ready", 0600));
    while (access("end", F_OK)) usleep(50000);
    return unlink("ready") || unlink("end");
}
