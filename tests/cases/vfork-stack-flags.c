// Sets a signal stack and execs itself. Then its vfork children look at the stored flags, through a frame and through a call.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

static volatile int in_frame = -1;
static char *self;

static void look(int number, siginfo_t *details, void *context) {
    stack_t *stack = &((ucontext_t *)context)->uc_stack;
    in_frame = stack->ss_flags;
    if (number == SIGUSR2) stack->ss_flags = SS_DISABLE;
}

// The call brings a child that is away home, so the second frame is made there.
static int has_flags(int flags) {
    for (int round = 0; round < 2; round++) {
        kill(syscall(SYS_getpid), SIGUSR1);
        if (in_frame != flags || (sigaltstack(&(stack_t){0}, NULL) == 0) != (flags == 0)) return 0;
    }
    return 1;
}

static int child_passed(void) {
    int status;
    return wait(&status) > 0 && status == 0;
}

static int leaves_flags(const char *flags) { return execl(self, self, "expect", flags, NULL) == 0; }
static int fails_to_exec(void) { return execl("/", "/", NULL) == -1; }

static int looks(void) { return has_flags(0); }
static int execs(void) { return leaves_flags("0"); }
static int execs_after_failures(void) { return fails_to_exec() && has_flags(0) && fails_to_exec() && has_flags(0) && execs(); }
static int disables(void) { return !sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL) && has_flags(SS_DISABLE) && leaves_flags("2"); }
static int disables_by_frame(void) { return !kill(syscall(SYS_getpid), SIGUSR2) && has_flags(SS_DISABLE); }
static int looks_and_disables_by_frame(void) { return looks() && disables_by_frame(); }

static int forks(void) {
    if (syscall(SYS_fork) == 0) _exit(!(looks() && execs()));
    return child_passed();
}

static int passes_in_child(int (*check)(void)) {
    if (vfork() == 0) _exit(!check());
    return child_passed();
}

#define NAMED(check) {#check, check}
static const struct {
    const char *name;
    int (*run)(void);
} checks[] = {NAMED(looks), NAMED(execs), NAMED(execs_after_failures), NAMED(disables), NAMED(disables_by_frame),
              NAMED(looks_and_disables_by_frame), NAMED(forks)};

int main(int count, char **words) {
    static char room[1 << 16];
    struct sigaction action = {.sa_sigaction = look, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    self = words[0];
    sigaction(SIGUSR1, &action, NULL), sigaction(SIGUSR2, &action, NULL);
    if (count == 3) return !has_flags(atoi(words[2]));
    if (count == 2) return !passes_in_child(checks[atoi(words[1])].run);

    int failures = sigaltstack(&(stack_t){room, 0, sizeof room}, NULL);
    for (char index = 0; index < sizeof checks / sizeof *checks; index++) {
        if (fork() == 0) _exit(execl(self, self, (char[]){'0' + index, 0}, NULL));
        if (!child_passed()) failures += printf("%s: wrong. ", checks[index].name);
    }
    puts(failures ? "" : "all children had the right flags");
    return failures != 0;
}
