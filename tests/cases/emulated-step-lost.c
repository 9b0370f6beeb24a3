#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile sig_atomic_t steps;

static void count_step(int signal) { steps++; }

int main(void) {
    long *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    signal(SIGTRAP, count_step);
    sleep(1);
    asm volatile("sub $128, %%rsp; pushf; orl $256, (%%rsp); popf\n"
                 "movq $1, (%0); pushf; andl $~256, (%%rsp); popf\n"
                 "add $128, %%rsp" ::"r"(shared)
                 : "cc", "memory");
    printf("%d of 4 steps gave a SIGTRAP\n", steps);
    return steps != 4;
}
