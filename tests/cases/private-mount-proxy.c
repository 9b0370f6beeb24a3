// Stores to a shared mapping of the first file, and maps the second privately. Ends when it sees a write to that.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
    volatile char *watched = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open(argv[2], O_RDONLY), 0);
    if (shared == MAP_FAILED || watched == MAP_FAILED) return 2;
    *shared = 's';
    if (msync(shared, 4096, MS_SYNC) || munmap(shared, 4096) || *watched) return 2;
    dprintf(creat("pid", 0644), "%d\n", getpid());
    while (!*watched) usleep(10000);
    creat("seen", 0644);
    return 0;
}
