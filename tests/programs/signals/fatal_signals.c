// A parent learns of the very signal that ended its child, whether it was sent, raised or a fault.
#include "check.h"

static void ends_by(pid_t child, int signal) { EQ(status_of(child) & ~WCOREFLAG, signal); }

int main(void) {
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    volatile int *volatile null = NULL;
    int ready[2];
    ends_by(IN_CHILD(move_point(), *null = 1), SIGSEGV);
    ends_by(IN_CHILD(change_mask(SIG_BLOCK, SIGSEGV), move_point(), *null = 1), SIGSEGV);
    ends_by(IN_CHILD(signal(SIGILL, SIG_IGN), move_point(), __builtin_trap()), SIGILL);
    ends_by(IN_CHILD(abort()), SIGABRT);

    OK(pipe(ready));
    int signals[] = {SIGKILL, SIGTERM, SIGRTMIN};
    for (int i = 0; i < COUNT(signals); i++)
        for (int asleep = 0; asleep < 2; asleep++) {
            pid_t child = IN_CHILD({
                put(ready[1], "ready");
                while (true) asleep ? (void)pause() : compute();
            });
            expect(ready[0], "ready");
            OK(kill(child, signals[i]));
            ends_by(child, signals[i]);
        }
    return passed();
}
