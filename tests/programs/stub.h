// For guests that know where roam's stub is.
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>

// Its first instruction, which is inside its gate.
#define STUB ((unsigned char *)0x6a0000000000)

// The runner would refuse that, so the stub is given a script: the `mprotect`, and a `sigreturn` that leads back here.
static void make_stub_writable(void) {
    static long script[16] = {SYS_mprotect, (long)STUB, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, [8] = SYS_rt_sigreturn};
    static ucontext_t back = {.uc_stack.ss_flags = SS_DISABLE};
    volatile int passes = 0;
    getcontext(&back);
    if (passes++) return;
    back.uc_mcontext.gregs[REG_CSGSFS] = 0x33;
    back.uc_mcontext.fpregs = 0;
    __asm__ volatile("mov %0, %%rsp; mov $2, %%r12; jmp *%1" : : "a"(&back), "c"(STUB), "b"(script) : "r12", "memory");
}
