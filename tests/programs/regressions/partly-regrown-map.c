// As regrown-map, but the file keeps its first page, so home cannot tell that it has been shorter.
//
// $ roam run --on n1
//
// As regrown-map.c, but with the second page of a file that keeps its first.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { KEPT_BYTES = 4096 };

int main(void) {
    int file = open("table", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (pwrite(file, "old", 4, KEPT_BYTES) != 4)
        return 2;
    char *text = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, KEPT_BYTES);
    strcpy(text, "own");
    if (fork() == 0) {
        munmap(text, 4);
        _exit(ftruncate(file, KEPT_BYTES) || pwrite(file, "new", 4, KEPT_BYTES) != 4);
    }
    wait(NULL);
    printf("the mapping shows \"%s\"\n", text);
    return strcmp(text, "new") != 0;
}
