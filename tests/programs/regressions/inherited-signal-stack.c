// A vfork child has its parent's signal stack, and a stack keeps the very flags that it was set with. A signal's frame shows both.
// $ roam run --on n1
// $ roam run --shuffle 0
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>
#include <xmmintrin.h>

enum { AUTO_DISARM = (int)(1u << 31) };
static char room[1 << 16];
static volatile stack_t in_frame;

static void look(int number, siginfo_t *details, void *context) { in_frame = ((ucontext_t *)context)->uc_stack; }

static int has(stack_t stack) {
    in_frame.ss_flags = -1;
    kill(syscall(SYS_getpid), SIGTRAP);
    return in_frame.ss_sp == stack.ss_sp && in_frame.ss_flags == stack.ss_flags && in_frame.ss_size == stack.ss_size;
}

static int fails(stack_t stack) {
    for (int round = 0, status; round < 3; round++) {
        if (vfork() == 0) _exit(!has(stack));
        if (wait(&status) < 0 || status) return printf("a vfork child had flags %#x for %#x\n", in_frame.ss_flags, stack.ss_flags);
        if (!has(stack)) return printf("a frame had flags %#x for %#x\n", in_frame.ss_flags, stack.ss_flags);
    }
    return _MM_GET_ROUNDING_MODE() != _MM_ROUND_UP && puts("the rounding mode has changed");
}

int main(void) {
    _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
    sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = look, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
    stack_t stacks[] = {{.ss_flags = SS_DISABLE}, {room, SS_ONSTACK, sizeof room}, {room, SS_ONSTACK | AUTO_DISARM, sizeof room}, {room, 0, sizeof room}};
    for (int i = 0; i < 4; i++)
        if (sigaltstack(&stacks[i], NULL) || fails(stacks[i])) return 1;
}
