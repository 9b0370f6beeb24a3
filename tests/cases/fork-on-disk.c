// Has 150 MB and prints its PID. Its handler of SIGUSR1 forks, waits for the child, forks again, and says so. Once the file `go`
// is there, it and that second child check their memory. Exits 0 if both were right.
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE_WORDS = 512, WORDS = (150 << 20) / 8, BEFORE_FORK = WORDS / 3, AFTER_FORK = WORDS / 2 };

static long memory[WORDS] __attribute__((aligned(4096)));

// The `madvise` has to wait until the memory is back from the disk.
static int is_right(long own) {
    memory[AFTER_FORK] = own;
    while (access("go", F_OK) != 0)
        usleep(50000);
    madvise(memory + PAGE_WORDS, 4096, MADV_DONTNEED);
    for (long at = 0; at < WORDS; at++)
        if (memory[at] != (at / PAGE_WORDS == 1 ? 0 : at == BEFORE_FORK ? -1 : at == AFTER_FORK ? own : at))
            return 0;
    return 1;
}

static void handle(int signal) {
    int status;
    memory[BEFORE_FORK] = -1;
    if (fork() == 0)
        _exit(memory[BEFORE_FORK] != -1 || memory[AFTER_FORK] != AFTER_FORK);
    if (wait(&status) < 0 || status != 0)
        _exit(3);
    if (fork() == 0)
        _exit(!is_right(-2));
    dprintf(STDOUT_FILENO, "forked\n");
    _exit(!is_right(-3) ? 4 : wait(&status) < 0 || status != 0 ? 5 : 0);
}

int main(void) {
    for (long at = 0; at < WORDS; at++)
        memory[at] = at;
    signal(SIGUSR1, handle);
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    for (;;)
        pause();
}
