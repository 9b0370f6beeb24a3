// A vfork child borrows its parent's memory but not its descriptors, and the parent waits for its exit or exec.
#include "check.h"

static volatile pid_t written_by_child;

int main(void) {
    for (volatile int by_exec = 0; by_exec < 2; by_exec++) {
        volatile int fd = OK(dup(1));
        pid_t child = vfork();
        if (child == 0) {
            OK(close(fd));
            sleep_for(30 * MS);
            written_by_child = getpid();
            if (by_exec) execl("/bin/sh", "sh", "-c", "exit 5", NULL);
            _exit(4);
        }
        EQ(written_by_child, child);
        CHECK(getpid() != child);
        OK(close(fd));
        EQ(status_of(child), W_EXITCODE(4 + by_exec, 0));
    }
    return passed();
}
