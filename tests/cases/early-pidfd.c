// early-pidfd COMMAND...: runs the command again and again, polls its pidfd, and then reaps it without blocking.
#include "../programs/check.h"

int main(int count UNUSED, char **words) {
    for (int round = 1; round <= 40; round++) {
        pid_t child = IN_CHILD(OK(execvp(words[1], words + 1)));
        struct pollfd ended = {OK(syscall(SYS_pidfd_open, child, 0)), POLLIN};
        EQ(poll(&ended, 1, -1), 1);
        int status;
        if (OK(waitpid(child, &status, WNOHANG)) == 0) return printf("child %d could not be reaped yet\n", round), 1;
        EQ(status, 0);
        OK(close(ended.fd));
    }
    return passed();
}
