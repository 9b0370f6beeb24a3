// The C library's rseq area stays registered and kept up by the kernel, and the CPU number is one of home's.
#include "check.h"
#include <sys/rseq.h>

int main(void) {
    cpu_set_t allowed;
    OK(sched_getaffinity(0, sizeof allowed, &allowed));
    volatile struct rseq *area = (void *)((char *)__builtin_thread_pointer() + __rseq_offset);
    for (int round = 0; round < 5; round++) {
        move_point();
        unsigned cpu;
        OK(getcpu(&cpu, NULL));
        CHECK(CPU_ISSET(cpu, &allowed));
        OK(syscall(SYS_getcpu, &cpu, NULL, NULL));
        CHECK(CPU_ISSET(cpu, &allowed));
        BETWEEN(sched_getcpu(), 0, sysconf(_SC_NPROCESSORS_CONF) - 1);
        if (__rseq_size == 0) continue;

        // A section that never ends by itself: only a kernel that knows of the area can abort it.
        static struct rseq_cs section;
        handle(SIGALRM, count_signal, SA_RESTART);
        ualarm(50000, 50000);
        // clang-format off
        __asm__ volatile(
            "lea 1f(%%rip), %%rax; mov %%rax, 8(%0); movq $2, 16(%0); lea 2f(%%rip), %%rax; mov %%rax, 24(%0)\n"
            "mov %0, (%1)\n 1: jmp 1b\n .long %c2\n 2:"
            : : "r"(&section), "r"(&area->rseq_cs), "i"(RSEQ_SIG) : "rax", "memory");
        // clang-format on
        ualarm(0, 0);
    }
    return passed();
}
