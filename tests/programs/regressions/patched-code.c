// A program may copy its own code, or drop clean pages of it. Away, after a call there has become frequent, it then
// crashes: the copy has half of a patch, or the dropped page had the other half.
//
// $ roam run
// $ roam run --on n1
// $ roam run --on n1 --patch-libc
//
// Calls getuid often from one instruction of its own, and then does something lawful with that code: "copy" runs a copy
// of it at another address, and "discard" drops its page with madvise, so that the kernel reads it from the file again.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

// It is laid out as compilers do it, with NOPs for padding, and is followed by some pages of other code.
__asm__(".text\n.balign 4096\nask_uid: mov $102, %eax\nsyscall\nret\n.byte 0x0f, 0x1f, 0x84, 0, 0, 0, 0, 0\n"
        "ask_uid_end:\n.balign 4096, 0xcc\n.skip 8192, 0xcc\n");
extern char ask_uid[], ask_uid_end[], etext[];
typedef long (*Function)(void);

static int try(int copies) {
    Function function = (Function)ask_uid;
    long uid = getuid();
    for (int call = 0; call < 1000; call++)
        function();
    if (copies) {
        void *copy = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memcpy(copy, ask_uid, ask_uid_end - ask_uid);
        mprotect(copy, 4096, PROT_READ | PROT_EXEC);
        function = (Function)copy;
    } else if (madvise((void *)((long)etext & -4096), 4096, MADV_DONTNEED)) {
        return 2;
    }
    return function() != uid;
}

int main(void) {
    int wrong = 0;
    for (int copies = 0; copies <= 1; copies++) {
        fflush(stdout);
        if (fork() == 0)
            _exit(try(copies));
        int status = -1;
        wait(&status);
        wrong += status != 0;
        printf("%s: %s%s", copies ? "a call from a copy of its code" : "a call after dropping a page of its code",
               status == 0 ? "right" : WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "wrong", copies ? "\n" : ", ");
    }
    return wrong != 0;
}
