// Answers each line of its input with a line about the CPU.
#include "check.h"

#include <cpuid.h>
#include <sys/auxv.h>

static sigjmp_buf escape;
static void on_illegal(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { siglongjmp(escape, 1); }

// Makes its frame look like that of a CPU with one more kind of register, and a larger area.
static void enlarge_frame(int signal UNUSED, siginfo_t *info UNUSED, void *context) {
    static char area[16384] __attribute__((aligned(64)));
    mcontext_t *machine = &((ucontext_t *)context)->uc_mcontext;
    struct _fpx_sw_bytes *described = (void *)(area + 464);
    memcpy(area, machine->fpregs, 512);
    memcpy(area, machine->fpregs, described->xstate_size);
    described->xstate_bv |= 1L << 30;
    described->extended_size = (described->xstate_size += 1024) + 4;
    *(uint32_t *)(area + described->xstate_size) = FP_XSTATE_MAGIC2;
    machine->fpregs = (void *)area;
}

static bool keeps_avx_registers(void) {
    uint64_t before[4] = {1, 2, 3, 4}, after[4];
    long call = SYS_kill;
    handle(SIGUSR1, enlarge_frame, 0);
    __asm__ volatile("vmovdqu %2, %%ymm7; syscall; vmovdqu %%ymm7, %0; vzeroupper"
                     : "=m"(after), "+a"(call)
                     : "m"(before), "D"(getpid()), "S"(SIGUSR1)
                     : "rcx", "r11", "xmm7", "memory");
    return memcmp(before, after, sizeof after) == 0;
}

int main(void) {
    setlinebuf(stdout);
    printf("ready %d\n", getpid());
    for (char line[64]; fgets(line, sizeof line, stdin);) {
        unsigned eax, ebx, ecx, edx;
        __cpuid(1, eax, ebx, ecx, edx);
        if (strcmp(line, "features\n") == 0) {
            printf("sse4_2=%d aes=%d at_start=%d fsgsbase=%d\n", !!(ecx & bit_SSE4_2), !!(ecx & bit_AES),
                   !!__builtin_cpu_supports("aes"), !!(getauxval(AT_HWCAP2) & 2));
        } else if (strcmp(line, "frame\n") == 0) {
            puts(keeps_avx_registers() ? "kept" : "lost");
        } else {
            handle(SIGILL, on_illegal, 0);
            if (sigsetjmp(escape, 1) == 0) __builtin_trap();
            puts("illegal");
        }
    }
    return 0;
}
