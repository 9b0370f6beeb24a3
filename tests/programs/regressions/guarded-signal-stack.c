// If another thread write-protects a signal stack just after the host's kernel has pushed a frame there, the runner cannot
// correct that frame. It then gives the process up, which ends by SIGPWR although no machine has failed.
//
// $ roam run --on n1
//
// One thread keeps write-protecting another's signal stack, as a collector does to find written pages. A signal then either
// runs its handler, or finds no room and becomes a SIGSEGV, which is handled on the ordinary stack.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define STACK_BYTES 65536

// It only returns, and so writes nothing to its stack.
void do_nothing(int signal);
__asm__(".text\ndo_nothing: ret");

static void *guard(void *stack) {
    for (int is_open = 0;; is_open ^= 1) {
        mprotect(stack, STACK_BYTES, is_open ? PROT_READ | PROT_WRITE : PROT_READ);
        for (volatile int i = 0; i < 20000; i++) {}
    }
    return NULL;
}

int main(void) {
    void *stack = mmap(NULL, STACK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = STACK_BYTES}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = do_nothing, .sa_flags = SA_ONSTACK | SA_NODEFER}, NULL);
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = do_nothing}, NULL);
    pthread_t thread;
    pthread_create(&thread, NULL, guard, stack);
    long count = 0;
    for (time_t end = time(NULL) + 10; time(NULL) < end; count++) raise(SIGUSR1);
    printf("it lived through %ld signals\n", count);
    return 0;
}
