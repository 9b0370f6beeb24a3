/* Sets the trap flag for a few instructions, and counts its SIGTRAPs. */
#include <signal.h>

#include "after-move.h"

static volatile sig_atomic_t steps;

static void count(int signal) { steps++; }

int main(void) {
    signal(SIGTRAP, count);
    await_move();
    __asm__ volatile("sub $128, %%rsp; pushf; orl $256, (%%rsp); popf; nop; nop; nop;"
                     "pushf; andl $~256, (%%rsp); popf; add $128, %%rsp" ::: "memory", "cc");
    printf("%d steps\n", steps);
}
