// An orphan sees its new parent and its parent-death signal, and a subreaper collects it.
#include "check.h"

int main(void) {
    OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    pid_t reaper = getpid();
    int ready[2], status;
    OK(pipe(ready));
    reap(IN_CHILD({
        pid_t parent = getpid();
        IN_CHILD({
            change_mask(SIG_BLOCK, SIGUSR1);
            OK(prctl(PR_SET_PDEATHSIG, SIGUSR1));
            EQ(getppid(), parent);
            put(ready[1], "ready");
            sigset_t set = set_of(SIGUSR1);
            EQ(sigwaitinfo(&set, NULL), SIGUSR1);
            EQ(getppid(), reaper);
            _exit(7);
        });
        expect(ready[0], "ready");
    }));
    OK(wait(&status));
    EQ(status, W_EXITCODE(7, 0));
    return passed();
}
