// Once a child's pidfd is readable, any wait that does not block finds the child.
#include "check.h"

int main(void) {
    for (int round = 0; round < 240; round++) {
        int go[2];
        OK(pipe(go));
        pid_t child = IN_CHILD(expect(go[0], "go"));
        struct pollfd end = {.fd = OK(syscall(SYS_pidfd_open, child, 0)), .events = POLLIN};
        put(go[1], "go");
        EQ(poll(&end, 1, -1), 1);
        siginfo_t info = {0};
        if (round % 4 == 0) OK(waitid(P_PIDFD, end.fd, &info, WEXITED | WNOHANG));
        if (round % 4 == 1) OK(waitid(P_PID, child, &info, WEXITED | WNOHANG));
        if (round % 4 == 2) OK(waitid(P_ALL, 0, &info, WEXITED | WNOHANG));
        if (round % 4 == 3) info.si_pid = waitpid(-1, NULL, WNOHANG);
        EQ(info.si_pid, child);
        OK(close(end.fd)), OK(close(go[0])), OK(close(go[1]));
    }
    return passed();
}
