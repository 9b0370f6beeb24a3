// Maps 64 MB and prints its PID. Once the file `go` is there, it makes a call that needs home, and must then be refused more.
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    char *area = mmap(NULL, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    while (access("go", F_OK) != 0)
        usleep(50000);
    return munlock(area, 1) != 0 || mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
}
