// The policy that `mbind` gives to memory stays until it is changed. A process comes home to set it, but its next move drops it.
//
// $ roam run
// $ roam run --on n1
//
// Gives a buffer a NUMA policy, computes for a while, and asks for the policy again.
#include <linux/mempolicy.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    unsigned long first_node = 1, len = 1 << 20;
    int policy = -1;
    char *buffer = mmap(NULL, len, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (syscall(SYS_mbind, buffer, len, MPOL_INTERLEAVE, &first_node, 64, 0) != 0) return 2;
    while (clock() < 2 * CLOCKS_PER_SEC)
        for (volatile int i = 0; i < 1000000; i++) buffer[i] = i;
    if (syscall(SYS_get_mempolicy, &policy, NULL, 0, buffer, MPOL_F_ADDR) != 0) return 2;
    printf("the policy was set to %d and reads back as %d\n", MPOL_INTERLEAVE, policy);
    return policy != MPOL_INTERLEAVE;
}
