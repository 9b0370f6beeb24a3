// "read FILE" maps the file privately, says so, waits for a file named stored, and exits 0 if it then sees a new first byte.
// "store FILE" changes that byte through a shared mapping. To read "-" is to map standard input.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    if (words[1][0] != 'r') {
        *(char *)mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(words[2], O_RDWR), 0) = 'n';
        return 0;
    }
    volatile char *text = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, words[2][0] == '-' ? 0 : open(words[2], O_RDONLY), 0);
    dprintf(1, "mapped %c\n", *text);
    while (access("stored", F_OK)) usleep(20000);
    return *text != 'n';
}
