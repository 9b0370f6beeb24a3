// Once a fatal signal has been sent, by any call, no thread of its process can still give that another end.
#include "check.h"

static int to_child[2], to_parent[2];

static void send_by_kill(pid_t process) { OK(kill(process, SIGTERM)); }
static void send_by_queue(pid_t process) { OK(sigqueue(process, SIGTERM, (union sigval){0})); }
static void send_to_first_thread(pid_t process) { OK(syscall(SYS_tgkill, process, process, SIGTERM)); }
static void (*const SENDERS[])(pid_t) = {send_by_kill, send_by_queue, send_to_first_thread};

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

static void check_sender(void (*send)(pid_t)) {
    OK(pipe(to_child)), OK(pipe(to_parent));
    pid_t child = IN_CHILD({
        start_thread(exit_when_told, 0);
        // The C library blocks all signals in a thread while that starts another, which may be ready first.
        put(to_parent[1], "ready");
        for (;;) pause();
    });
    for (int thread = 0; thread < 2; thread++) expect(to_parent[0], "ready");
    send(child);
    put(to_child[1], "exit");
    EQ(status_of(child), SIGTERM);
}

int main(void) {
    for (int round = 0; round < 5; round++) {
        EQ(status_of(IN_CHILD(sleep_beside(kill_own_process, getpid()))), SIGTERM);
        EQ(status_of(IN_CHILD(setpgid(0, 0), sleep_beside(kill_own_process, 0))), SIGTERM);
        for (int i = 0; i < COUNT(SENDERS); i++) check_sender(SENDERS[i]);
    }
    return passed();
}
