// A signal whose handler finds no room on its stack becomes a SIGSEGV, and is not left blocked as if that handler had begun.
//
// $ roam run --on n1
//
// A signal whose handler finds no room becomes a SIGSEGV, and leaves the mask as it was. Without a handler for that, or if
// it is blocked, the process dies.
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STACK_BYTES = 65536 };
enum { HANDLED, BLOCKED, IGNORED, NO_ROOM_EITHER };
static volatile int last;
static void note(int signal) { last = signal; }

static int status_with(int segv) {
    int status;
    sigset_t mask;
    if (fork()) return wait(&status), status;
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    void *stack = mmap(NULL, STACK_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = STACK_BYTES}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_ONSTACK}, NULL);
    int flags = segv == NO_ROOM_EITHER ? SA_ONSTACK | SA_NODEFER : 0;
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = segv == IGNORED ? SIG_IGN : note, .sa_flags = flags}, NULL);
    sigemptyset(&mask);
    if (segv == BLOCKED) sigaddset(&mask, SIGSEGV);
    sigprocmask(SIG_SETMASK, &mask, NULL);
    raise(SIGUSR1);
    sigprocmask(SIG_SETMASK, NULL, &mask);
    _exit(last != SIGSEGV || sigismember(&mask, SIGUSR1));
}

int main(void) {
    for (int segv = HANDLED, status; segv <= NO_ROOM_EITHER; segv++)
        if ((status = status_with(segv)) != (segv == HANDLED ? 0 : SIGSEGV))
            return printf("child %d ended with status %#x\n", segv, status), 1;
    puts("all four ended as they should");
    return 0;
}
