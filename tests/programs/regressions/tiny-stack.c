// A system call uses none of its caller's stack. Away, one that was answered inside the process overwrote what lies below a very small stack.
//
// $ roam run --on n1
// $ roam run --on n1 --patch-libc
//
// Calls getuid many times on a stack of 256 bytes, and then looks at what lies below that.
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

enum { STACK_BYTES = 256, BELOW_BYTES = 4096 };

static char memory[BELOW_BYTES + STACK_BYTES] __attribute__((aligned(16)));

static void ask(void) {
    for (int turn = 0; turn < 10000; turn++) {
        volatile uid_t user = getuid();
        (void)user;
    }
}

int main(void) {
    ucontext_t own, small;
    // The dynamic linker needs a large stack for the first call.
    ask();
    memset(memory, 'x', BELOW_BYTES);
    getcontext(&small);
    small.uc_stack = (stack_t){.ss_sp = memory + BELOW_BYTES, .ss_size = STACK_BYTES};
    small.uc_link = &own;
    makecontext(&small, ask, 0);
    swapcontext(&own, &small);
    int changed = 0;
    for (int index = 0; index < BELOW_BYTES; index++) changed += memory[index] != 'x';
    printf("%d bytes below the stack have changed\n", changed);
    return changed != 0;
}
