// Expected to fail.
// Known issue (answer, rare): A signal for one thread goes to the first: without BPF, by `sigqueue` to a stopped thread, or after a signalfd took one.
// A `sigqueue` with the ID of a thread goes to that thread, if it does not block the signal. This one is often stopped at a write.
// $ roam run
#include "../check.h"

enum { SIGNALS = 300 };
static _Atomic pid_t writer;
static atomic_int astray;
static int answers[2];

static void answer(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) {
    astray += gettid() != writer;
    put(answers[1], ".");
}

static void *write_on(void *unused UNUSED) {
    int sink = OK(open("/dev/null", O_WRONLY));
    for (writer = gettid();;) put(sink, "x");
}

static void send_all(void) {
    for (int sent = 0; sent < SIGNALS; sent++) {
        sleep_for(2 * MS);
        OK(sigqueue(writer, SIGUSR1, (union sigval){0}));
        expect(answers[0], ".");
    }
}

int main(void) {
    OK(pipe(answers));
    handle(SIGUSR1, answer, SA_RESTART | SA_NODEFER);
    start_thread(write_on, 0);
    while (!writer) sleep_for(MS);
    reap(IN_CHILD(send_all()));
    printf("%d of %d signals went to the first thread\n", astray, SIGNALS);
    return astray != 0;
}
