// Sets a signal stack and execs itself. Then its vfork child looks at the stored flags, through a frame and through a call.
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

static volatile int in_frame = -1;

static void look(int number, siginfo_t *details, void *context) { in_frame = ((ucontext_t *)context)->uc_stack.ss_flags; }

int main(int count, char **words) {
    static char room[1 << 16];
    int status;
    if (count == 1) return sigaltstack(&(stack_t){room, 0, sizeof room}, NULL) || execl(words[0], words[0], "again", NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = look, .sa_flags = SA_SIGINFO}, NULL);
    if (vfork() == 0) {
        kill(syscall(SYS_getpid), SIGUSR1);
        _exit((in_frame != 0) + 2 * (sigaltstack(&(stack_t){0}, NULL) != 0));
    }
    wait(&status);
    printf("the frame was %s, and the call %s\n", WEXITSTATUS(status) & 1 ? "wrong" : "right", WEXITSTATUS(status) & 2 ? "wrong" : "right");
    return status != 0;
}
