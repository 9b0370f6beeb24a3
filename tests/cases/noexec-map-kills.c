/* Maps a file on a noexec mount, and asks to execute it, as a compiler of code does to probe a folder. Then makes a call that needs home. */
#include <sys/mman.h>

#include "after-move.h"

int main(void) {
    char *code = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open("noexec/code", O_RDONLY), 0);
    if (code == MAP_FAILED) return 2;
    await_move();
    printf(mprotect(code, 4096, PROT_READ | PROT_EXEC) ? "PROT_EXEC refused" : "PROT_EXEC granted");
    munlockall();
    puts(", and went on");
}
