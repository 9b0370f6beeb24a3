// Queued signals from another process arrive once each and in order, whatever the receiver is doing.
#include "check.h"

enum { SIGNALS = 40 };

static void take_next(int signal UNUSED, siginfo_t *info, void *context UNUSED) { EQ(info->si_int, handled++); }

int main(void) {
    enter_scratch();
    handle(SIGRTMIN, take_next, 0);
    int fd = OK(open("file", O_WRONLY | O_CREAT, 0600));
    pid_t parent = getpid();
    pid_t sender = IN_CHILD(for (int i = 0; i < SIGNALS; i++) {
        OK(sigqueue(parent, SIGRTMIN, (union sigval){.sival_int = i}));
        if (i % 2) sleep_for(MS);
    });

    // Even without SA_RESTART, none of these calls may fail with EINTR or take effect twice.
    long written = 0;
    while (handled < SIGNALS) {
        put(fd, "x");
        EQ(lseek(fd, 0, SEEK_CUR), ++written);
        OK(close(OK(dup(fd))));
    }
    reap(sender);
    EQ(handled, SIGNALS);
    return passed();
}
