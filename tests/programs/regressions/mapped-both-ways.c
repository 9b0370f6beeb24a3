// The untouched pages of a private mapping show what is stored through a shared mapping of the same file. Away, they kept the old contents.
//
// $ roam run --on n1
//
// Maps a file privately and shared, in both orders, and stores through the shared mapping. Each try has a process of its own.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static int misses_store(const char *name, int is_shared_first) {
    int status = -1;
    if (fork() == 0) {
        int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
        if (write(file, "old", 4) != 4) _exit(2);
        char *shared = is_shared_first ? mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : NULL;
        volatile char *private = mmap(NULL, 4, PROT_READ, MAP_PRIVATE, file, 0);
        if (*private != 'o') _exit(2);
        if (!shared) shared = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        *(volatile char *)shared = 'n';
        _exit(*private != 'n');
    }
    wait(&status);
    return status != 0;
}

int main(void) {
    int missed = misses_store("one", 0) + misses_store("another", 1);
    printf("%d of 2 private mappings missed a store through a shared one\n", missed);
    return missed != 0;
}
