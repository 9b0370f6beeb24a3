// Faults reach the program's handler with the right address, and it may jump out, mend the cause or edit the context.
#include "check.h"

static sigjmp_buf escape;
static siginfo_t last;

static void jump_out(int signal UNUSED, siginfo_t *info, void *context UNUSED) {
    last = *info;
    move_point();
    siglongjmp(escape, 1);
}

static void unprotect(int signal UNUSED, siginfo_t *info, void *context UNUSED) {
    move_point();
    OK(mprotect((void *)((long)info->si_addr & -PAGE), PAGE, READ_WRITE));
    handled++;
}

static void skip_two_bytes(int signal, siginfo_t *info UNUSED, void *context) {
    mcontext_t *registers = &((ucontext_t *)context)->uc_mcontext;
    registers->gregs[REG_RIP] += 2;
    move_point();
    registers->gregs[REG_RAX] = signal;
}

#define RESULT_OF(instruction) \
    ({ \
        long result = 1, high = 0; \
        __asm__ volatile(instruction : "+a"(result), "+d"(high) : "c"(0L) : "memory"); \
        result; \
    })

int main(void) {
    volatile char *pages = OK(mmap(NULL, 4 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    handle(SIGSEGV, jump_out, 0);
    handle(SIGFPE, jump_out, 0);
    for (volatile int round = 0; round < 2; round++) {
        if (!sigsetjmp(escape, 1)) FAIL("read %d", pages[5]);
        CHECK(last.si_signo == SIGSEGV && last.si_code == SEGV_ACCERR && last.si_addr == pages + 5);
        if (!sigsetjmp(escape, 1)) FAIL("divided: %ld", RESULT_OF("div %%ecx"));
        CHECK(last.si_signo == SIGFPE && last.si_code == FPE_INTDIV);
    }

    handle(SIGSEGV, unprotect, 0);
    for (int i = 0; i < 4 * PAGE; i++) pages[i] = 1;
    EQ(handled, 4);

    int signals[] = {SIGSEGV, SIGFPE, SIGILL, SIGTRAP};
    for (int i = 0; i < COUNT(signals); i++) handle(signals[i], skip_two_bytes, 0);
    EQ(RESULT_OF("mov (%%rcx), %%eax"), SIGSEGV);
    EQ(RESULT_OF("div %%ecx"), SIGFPE);
    EQ(RESULT_OF("ud2"), SIGILL);
    EQ(RESULT_OF("int3; nop; nop"), SIGTRAP);
    return passed();
}
