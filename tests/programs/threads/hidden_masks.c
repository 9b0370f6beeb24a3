// A process with threads keeps its ignored signals blocked behind its back. No call shows that, and none finds such a signal later.
#include "check.h"
#include <sys/epoll.h>
#include <sys/signalfd.h>

static int requests[2], answers[2];
static sigset_t seen_in_frame;

static void note_frame(int signal UNUSED, siginfo_t *info UNUSED, void *context) {
    seen_in_frame = ((ucontext_t *)context)->uc_sigmask;
    CHECK(!is_blocked(SIGWINCH) && !is_pending(SIGWINCH));
    handled++;
}

// Any wake-up would fail its wait.
static void *answer(void *argument UNUSED) {
    int epoll = OK(epoll_create1(0));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, requests[0], &(struct epoll_event){.events = EPOLLIN}));
    for (char byte; OK(epoll_wait(epoll, &(struct epoll_event){0}, 1, -1)), OK(read(requests[0], &byte, 1)) == 1;)
        put(answers[1], is_blocked(SIGWINCH) || is_blocked(SIGCHLD) || is_pending(SIGURG) ? "n" : "y");
    return NULL;
}

static void ask(void) { put(requests[1], "?"), expect(answers[0], "y"); }

static unsigned long listed(const char *name) {
    char text[8192] = "";
    int file = OK(open("/proc/self/status", O_RDONLY));
    read_to_end(file, text, sizeof text - 1);
    OK(close(file));
    return strtoul(strstr(text, name) + strlen(name), NULL, 16);
}

static void *await_signal(void *argument UNUSED) {
    sigset_t set = set_of(SIGWINCH);
    change_mask(SIG_BLOCK, SIGWINCH);
    put(answers[1], "y");
    FAILS(sigtimedwait(&set, &(siginfo_t){0}, &(struct timespec){.tv_nsec = 200 * MS}), EAGAIN);
    return NULL;
}

int main(int count, char **words) {
    if (count > 1) return is_blocked(SIGWINCH) || is_blocked(SIGCHLD) || is_pending(SIGWINCH);
    OK(pipe(requests)), OK(pipe(answers));
    pthread_t other = start_thread(answer, 0);
    ask();

    OK(kill(getpid(), SIGWINCH));
    CHECK(!is_blocked(SIGWINCH) && !is_pending(SIGWINCH));
    EQ(listed("SigBlk:") | listed("SigPnd:") | listed("ShdPnd:"), 0);
    change_mask(SIG_BLOCK, SIGWINCH);
    CHECK(!is_pending(SIGWINCH));
    // One that the program does block is kept, until it is unblocked.
    OK(raise(SIGWINCH));
    CHECK(is_pending(SIGWINCH));
    change_mask(SIG_UNBLOCK, SIGWINCH), change_mask(SIG_BLOCK, SIGWINCH);
    CHECK(!is_pending(SIGWINCH));
    change_mask(SIG_UNBLOCK, SIGWINCH);

    handle(SIGUSR1, note_frame, 0);
    OK(raise(SIGWINCH)), OK(raise(SIGUSR1));
    CHECK(handled == 1 && !sigismember(&seen_in_frame, SIGWINCH));
    change_mask(SIG_BLOCK, SIGUSR1);
    OK(raise(SIGUSR1));
    sigset_t none;
    sigemptyset(&none);
    FAILS(sigsuspend(&none), EINTR);
    CHECK(handled == 2 && !sigismember(&seen_in_frame, SIGWINCH) && sigismember(&seen_in_frame, SIGUSR1));

    // A handler gets what is sent after it has been set, and only that. One for a single use leaves the signal ignored again.
    for (int round = 0; round < 3; round++) {
        handled = 0;
        EQ(pthread_kill(other, SIGURG), 0), OK(kill(getpid(), SIGURG));
        handle(SIGURG, count_signal, SA_RESETHAND);
        ask();
        EQ(handled, 0);
        OK(raise(SIGURG));
        EQ(handled, 1);
    }

    pthread_t waiter = start_thread(await_signal, 0);
    expect(answers[0], "y");
    OK(kill(getpid(), SIGWINCH));
    EQ(pthread_join(waiter, NULL), 0);

    reap(IN_CHILD(CHECK(!is_blocked(SIGWINCH) && !is_blocked(SIGCHLD))));
    sigset_t resized = set_of(SIGWINCH);
    int signals = OK(signalfd(-1, &resized, SFD_NONBLOCK));
    OK(kill(getpid(), SIGWINCH));
    FAILS(read(signals, &(struct signalfd_siginfo){0}, sizeof(struct signalfd_siginfo)), EAGAIN);
    ask();

    OK(close(requests[1]));
    EQ(pthread_join(other, NULL), 0);
    OK(kill(getpid(), SIGCHLD));
    reap(IN_CHILD(execl(words[0], words[0], "again", NULL), _exit(1)));
    return passed();
}
