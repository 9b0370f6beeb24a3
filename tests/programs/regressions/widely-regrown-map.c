// As partly-regrown-map, with a mapping of 4 MB. Home marks only some of its pages, so it has to see the truncation itself.
//
// $ roam run --on n1
//
// As partly-regrown-map.c, but the mapping is of the whole of a larger file, which is cut to its first page.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { KEPT_BYTES = 4096, BYTES = 4 << 20 };

int main(void) {
    int file = open("table", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (ftruncate(file, BYTES)) return 2;
    char *whole = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0), *text = whole + KEPT_BYTES;
    strcpy(text, "own");
    if (fork() == 0) {
        munmap(whole, BYTES);
        _exit(ftruncate(file, KEPT_BYTES) || ftruncate(file, BYTES) || pwrite(file, "new", 4, KEPT_BYTES) != 4);
    }
    wait(NULL);
    printf("the mapping shows \"%s\"\n", text);
    return strcmp(text, "new") != 0;
}
