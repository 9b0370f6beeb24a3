// Leaves each kind of stored flags to a new program, by a fork and by a vfork. That looks at them through a call and through a
// signal's frame, between calls at which it may move.
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

enum { AUTO_DISARM = (int)(1u << 31) };
static char *program, room[1 << 16];
static volatile int in_frame;

static void look(int number, siginfo_t *details, void *context) { in_frame = ((ucontext_t *)context)->uc_stack.ss_flags; }

static int check(int flags) {
    for (int round = 0; round < 6; round++) {
        int of_zeros = sigaltstack(&(stack_t){0}, NULL) ? errno : 0;
        int of_same = sigaltstack(&(stack_t){.ss_flags = flags}, NULL) ? errno : 0;
        if (of_zeros != (flags ? ENOMEM : 0) || of_same) return printf("with flags %#x, errors %d and %d\n", flags, of_zeros, of_same);
        sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = look, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
        // A handler would disarm it.
        if (flags == AUTO_DISARM) continue;
        raise(SIGUSR1);
        if (in_frame != flags) return printf("with flags %#x, a frame had %#x\n", flags, in_frame);
    }
    return 0;
}

static void *leave(void *flags) {
    char word[16];
    snprintf(word, sizeof word, "%d", *(int *)flags);
    for (int borrows = 0, status; borrows < 2; borrows++) {
        if ((borrows ? vfork() : fork()) == 0) _exit(execl(program, program, word, NULL));
        if (wait(&status) < 0 || status) exit(1);
    }
    return NULL;
}

int main(int count, char **words) {
    if (count > 1) return check(atoi(words[1])) != 0;
    program = words[0];
    int kinds[] = {0, SS_DISABLE, AUTO_DISARM, SS_ONSTACK, 0};
    for (int i = 0; i < 5; i++) {
        if (sigaltstack(&(stack_t){.ss_sp = room, .ss_flags = kinds[i], .ss_size = sizeof room}, NULL)) return 2;
        leave(&kinds[i]);
    }
    // A new thread's is disabled.
    pthread_t thread;
    if (pthread_create(&thread, NULL, leave, &kinds[1]) || pthread_join(thread, NULL)) return 2;
    puts("twelve programs found the flags that they had been left");
}
