// A core holds the program's own memory, whether a signal or a fault ends it.
#include "check.h"

#define LENGTH (2 * MB)

static void check_core(int signal) {
    pid_t child = IN_CHILD({
        OK(setrlimit(RLIMIT_CORE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY}));
        fill(map_anonymous(LENGTH), LENGTH, signal);
        move_point();
        if (signal == SIGABRT) abort();
        if (signal == SIGQUIT) {
            OK(kill(getppid(), SIGUSR1));
            for (;;) pause();
        }
        *(volatile char *)NULL = 0;
    });
    int status;
    sigset_t ready = set_of(SIGUSR1);
    if (signal == SIGQUIT) EQ(sigwaitinfo(&ready, NULL), SIGUSR1), OK(kill(child, signal));
    EQ(waitpid(child, &status, 0), child);
    CHECK(WIFSIGNALED(status) && WTERMSIG(status) == signal && WCOREDUMP(status));
    char name[32];
    sprintf(name, "core.%d", child);
    if (access(name, F_OK)) strcpy(name, "core");
    int file = OK(open(name, O_RDONLY));
    char *core = map_anonymous(4 * LENGTH), wanted[64];
    fill(wanted, sizeof wanted, signal);
    CHECK(memmem(core, read_to_end(file, core, 4 * LENGTH), wanted, sizeof wanted));
    OK(unlink(name));
    OK(munmap(core, 4 * LENGTH));
}

int main(void) {
    char pattern[8] = "";
    OK(read(OK(open("/proc/sys/kernel/core_pattern", O_RDONLY)), pattern, sizeof pattern - 1));
    struct rlimit limit;
    OK(getrlimit(RLIMIT_CORE, &limit));
    // Elsewhere the cores go to a service, or may not be made at all.
    if (strcmp(pattern, "core\n") == 0 && limit.rlim_max == RLIM_INFINITY) {
        OK(chdir("/tmp"));
        check_core(SIGABRT);
        check_core(SIGSEGV);
        // Some of these are due to move while they dump.
        signal(SIGQUIT, SIG_DFL);
        change_mask(SIG_BLOCK, SIGUSR1);
        for (int round = 0; round < 30; round++) check_core(SIGQUIT);
    }
    return passed();
}
