// Keeps the first page of a file mapped, and maps each of the others in turn. Then waits for a file named stop.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096 };

int main(int count, char **words) {
    int file = open(words[1], O_RDONLY);
    for (off_t offset = 0, end = lseek(file, 0, SEEK_END); offset < end; offset += PAGE) {
        void *window = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, offset);
        if (window == MAP_FAILED || (offset > 0 && munmap(window, PAGE))) return 2;
    }
    for (dprintf(1, "mapped\n"); access("stop", F_OK);) usleep(20000);
    return 0;
}
