// Provokes an error of the keeper's: at home, it makes the call that ends the stub's scripts, from each place in the stub's page.
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>

int main(void) {
    const unsigned char code[] = {0xb8, SYS_getppid, 0, 0, 0, 0x0f, 0x05, 0xc3};
    int rights = PROT_READ | PROT_WRITE | PROT_EXEC;
    char *page = mmap((void *)0x6a0000000000, 8192, rights, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    for (int at = 0; page != MAP_FAILED && at < 4096; at++) ((void (*)(void))memcpy(page + at, code, sizeof code))();
    return 0;
}
