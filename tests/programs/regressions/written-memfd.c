// The untouched pages of a private mapping show later writes to its file, also if that is a memfd.
//
// $ roam run --on n1
//
// Maps a memfd privately, and then writes to it.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    int file = memfd_create("table", 0);
    if (pwrite(file, "old", 4, 0) != 4) return 2;
    char *text = mmap(NULL, 4, PROT_READ, MAP_PRIVATE, file, 0);
    if (strcmp(text, "old") || pwrite(file, "new", 4, 0) != 4) return 2;
    printf("the mapping shows \"%s\"\n", text);
    return strcmp(text, "new") != 0;
}
