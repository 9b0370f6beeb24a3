/* Takes a private copy of a file by MAP_POPULATE, rewrites the file in place, and says what its copy holds. */
#include <sys/mman.h>

#include "after-move.h"

static int put(const char *text) {
    int file = open("input", O_WRONLY | O_CREAT, 0644);
    return write(file, text, 3) != 3 || close(file);
}

int main(void) {
    if (put("old")) return 2;
    await_move();
    char *copy = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_POPULATE, open("input", O_RDONLY), 0);
    if (copy == MAP_FAILED || put("new")) return 2;
    printf("its copy has the %.3s bytes\n", copy);
}
