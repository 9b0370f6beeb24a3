// A process has changed a private mapping, and another then truncates that file and writes it anew. Natively the changed
// pages are discarded, and the mapping shows the new contents. Away, the process keeps them, unless it is home before the file has grown.
//
// $ roam run --on n1
//
// Changes a private mapping of a file, which a child then writes anew. Exits 0 if the mapping shows what the child wrote.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int file = open("table", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (write(file, "old", 4) != 4)
        return 2;
    char *text = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    strcpy(text, "own");
    if (fork() == 0) {
        munmap(text, 4);
        _exit(ftruncate(file, 0) || pwrite(file, "new", 4, 0) != 4);
    }
    wait(NULL);
    printf("the mapping shows \"%s\"\n", text);
    return strcmp(text, "new") != 0;
}
