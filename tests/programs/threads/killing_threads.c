// Once `kill` has returned, no thread of a process that it was fatal to does anything more.
#include "check.h"

static int to_child[2], to_parent[2];

static void *kill_own_process(void *target) {
    kill((long)target, SIGTERM);
    _exit(1);
}

static void *exit_when_told(void *argument UNUSED) {
    put(to_parent[1], "ready");
    expect(to_child[0], "exit");
    _exit(1);
}

static void sleep_beside(void *(*body)(void *), long argument) {
    start_thread(body, argument);
    for (;;) pause();
}

int main(void) {
    for (int round = 0; round < 5; round++) {
        EQ(status_of(IN_CHILD(sleep_beside(kill_own_process, getpid()))), SIGTERM);
        EQ(status_of(IN_CHILD(setpgid(0, 0), sleep_beside(kill_own_process, 0))), SIGTERM);

        OK(pipe(to_child)), OK(pipe(to_parent));
        pid_t child = IN_CHILD(sleep_beside(exit_when_told, 0));
        expect(to_parent[0], "ready");
        OK(kill(child, SIGTERM));
        put(to_child[1], "exit");
        EQ(status_of(child), SIGTERM);
    }
    return passed();
}
