// Makes a call often, and then drops all pages from below its program up to that of the call, which stays.
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

// The call starts a page, and the only NOP near it ends the page before.
__asm__(".text\n.balign 4096, 0xcc\n.skip 4088, 0xcc\n.byte 0x0f, 0x1f, 0x84, 0, 0, 0, 0, 0\n"
        "ask_uid: mov $102, %eax\nsyscall\nret\n.skip 1024, 0xcc\n");
extern char __executable_start[];
long ask_uid(void);

int main(void) {
    long uid = getuid(), wrong = 0, below = (long)__executable_start - 4096;
    for (int call = 0; call < 1000; call++) wrong += ask_uid() != uid;
    // It fails for the gap, but still does the rest.
    madvise((void *)below, (long)ask_uid - below, MADV_DONTNEED);
    wrong += ask_uid() != uid;
    printf("%ld calls were wrong\n", wrong);
    return wrong != 0;
}
