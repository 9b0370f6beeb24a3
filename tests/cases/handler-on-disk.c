// handler-on-disk: has 150 MB, and says when it handles SIGUSR1. Exits 0 if its memory behaves as plain memory from then on.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define BYTES (150 << 20)
static char *memory;

static void handle(int signal) {
    memory[BYTES / 2]++;
    dprintf(STDOUT_FILENO, "handled\n");
    int is_failed = madvise(memory + BYTES / 4 / 4096 * 4096, 4096, MADV_DONTNEED);
    _exit(is_failed || memory[BYTES / 4 / 4096 * 4096] != 0 || memory[BYTES / 2] != 2 || memory[BYTES - 1] != 1);
}

int main(void) {
    memory = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED)
        return 2;
    memset(memory, 1, BYTES);
    signal(SIGUSR1, handle);
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    for (;;)
        pause();
}
