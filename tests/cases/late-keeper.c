// late-keeper COUNT [SIGNAL]: so many workers reserve 500 MB each, say so, and fill them with huge pages once they have read a byte.
// Exits 0 if all end well, and their parent has seen none of them stop. They block the signal, even if the C library would not.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 500 << 20, PAGE = 4096 };

static int work(void) {
    volatile char *memory = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise((void *)memory, BYTES, MADV_HUGEPAGE);
    usleep(300000);
    dprintf(STDOUT_FILENO, "ready\n");
    if (read(STDIN_FILENO, &(char){0}, 1) != 1) return 1;
    for (size_t at = 0; at < BYTES; at += PAGE) memory[at] = 1;
    return sleep(1);
}

int main(int count, char **words) {
    int failed = 0, status;
    if (count > 2 && syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(long){1L << (atoi(words[2]) - 1)}, NULL, sizeof(long))) return 2;
    for (int left = atoi(words[1]); left > 0; left--)
        if (fork() == 0) _exit(work());
    while (waitpid(-1, &status, WUNTRACED | WCONTINUED) > 0) failed |= status != 0;
    return failed;
}
