// No thread's exit or exec overtakes a fatal signal, even one that did not come from `kill`. One that was handled is forgotten.
#include "check.h"

static int to_child[2], to_parent[2];

static void *end_when_told(void *by_exec) {
    put(to_parent[1], "ready");
    expect(to_child[0], "end");
    if (by_exec) execl("/bin/true", "true", NULL);
    _exit(0);
}

static void sleep_beside(long by_exec) {
    start_thread(end_when_told, by_exec);
    for (;;) pause();
}

static void tell_parent(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { put(to_parent[1], "seen"); }

int main(void) {
    for (int round = 0; round < 30; round++) {
        bool is_handled = round % 3 == 2;
        OK(pipe(to_child)), OK(pipe(to_parent));
        int flags = SA_RESETHAND | SA_RESTART | SA_NODEFER;
        pid_t child = IN_CHILD(if (is_handled) handle(SIGTERM, tell_parent, flags); sleep_beside(round % 2));
        expect(to_parent[0], "ready");
        sleep_for(2 * MS);
        OK(sigqueue(child, SIGTERM, (union sigval){0}));
        if (is_handled) expect(to_parent[0], "seen");
        put(to_child[1], "end");
        EQ(status_of(child), is_handled ? 0 : SIGTERM);
        for (int end = 0; end < 2; end++) OK(close(to_child[end])), OK(close(to_parent[end]));
    }
    return passed();
}
