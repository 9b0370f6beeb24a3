// The ways to wait for a child, SIGCHLD's siginfo, and the disposition that does away with zombies.
#include "check.h"

int main(void) {
    change_mask(SIG_BLOCK, SIGCHLD);
    int go[2];
    OK(pipe(go));
    pid_t child = IN_CHILD(expect(go[0], "go"), _exit(42));
    int status = -1;
    EQ(waitpid(child, &status, WNOHANG), 0);
    EQ(status, -1);
    put(go[1], "go");

    siginfo_t info;
    OK(waitid(P_PID, child, &info, WEXITED | WNOWAIT));
    CHECK(info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 42);
    OK(kill(child, 0));
    sigset_t set = set_of(SIGCHLD);
    EQ(sigwaitinfo(&set, &info), SIGCHLD);
    CHECK(info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 42);
    EQ(wait(&status), child);
    EQ(status, W_EXITCODE(42, 0));
    FAILS(kill(child, 0), ESRCH);

    // Moves make processes of their own, and the program must never hear of them.
    move_point();
    FAILS(waitpid(-1, NULL, WNOHANG | __WALL), ECHILD);
    CHECK(!is_pending(SIGCHLD));

    signal(SIGCHLD, SIG_IGN);
    IN_CHILD(move_point());
    FAILS(wait(NULL), ECHILD);
    return passed();
}
