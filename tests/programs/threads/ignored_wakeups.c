// An ignored signal that wakes one thread and is taken by another ends no wait and shortens no write.
#include "check.h"
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#define CHILDREN 72
#define LENGTH (256 * 1024)

enum { EPOLL, ENDLESS_EPOLL, SIGNAL, SLEEP, SOCKET, WRITE, KINDS };

static int ends[2], sockets[2];
static atomic_bool is_over;

// A change of mask makes a thread look for signals that were meant for another.
static void *take_signals(void *argument UNUSED) {
    while (!is_over) change_mask(SIG_BLOCK, SIGUSR1), change_mask(SIG_UNBLOCK, SIGUSR1), sched_yield();
    return NULL;
}

static void *drain(void *argument UNUSED) {
    static char bytes[LENGTH];
    while (OK(read(ends[0], bytes, sizeof bytes)) > 0) sleep_for(MS / 4);
    return NULL;
}

static void wait_in(int kind, int epoll) {
    static char bytes[LENGTH];
    struct epoll_event event;
    struct timespec timeout = timespec_of(2 * MS), left = {7, 7};
    sigset_t never = set_of(SIGUSR2);
    switch (kind) {
    case EPOLL: EQ(epoll_wait(epoll, &event, 1, 2), 0); break;
    case ENDLESS_EPOLL: {
        int timer = OK(timerfd_create(CLOCK_MONOTONIC, 0));
        OK(epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &(struct epoll_event){.events = EPOLLIN}));
        OK(timerfd_settime(timer, 0, &(struct itimerspec){.it_value = timeout}, NULL));
        EQ(epoll_wait(epoll, &event, 1, -1), 1);
        OK(epoll_ctl(epoll, EPOLL_CTL_DEL, timer, NULL));
        OK(close(timer));
        break;
    }
    case SIGNAL: FAILS(sigtimedwait(&never, NULL, &timeout), EAGAIN); break;
    case SLEEP: OK(nanosleep(&timeout, &left)), EQ(left.tv_sec, 7); break;
    case SOCKET: FAILS(read(sockets[0], bytes, 1), EAGAIN); break;
    default: EQ(write(ends[1], bytes, LENGTH), LENGTH);
    }
}

int main(void) {
    int epoll = OK(epoll_create1(0));
    struct timeval patience = timeval_of(2 * MS);
    OK(pipe(ends));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    OK(setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience));
    change_mask(SIG_BLOCK, SIGUSR2);
    pthread_t thief = start_thread(take_signals, 0), reader = start_thread(drain, 0);
    for (int round = 0; round < CHILDREN; round++) {
        pid_t child = IN_CHILD(sleep_for(MS / 2), kill(getppid(), SIGWINCH), sleep_for(MS / 2));
        wait_in(round % KINDS, epoll);
        reap(child);
    }
    // So it is when a child ends after the parent has made many calls.
    for (int round = 0; round < 16; round++) {
        int go[2];
        OK(pipe(go));
        pid_t child = IN_CHILD(expect(go[0], "go"), sleep_for(MS));
        for (int call = 0; call < 300; call++) getpid();
        sleep_for(30 * MS);
        put(go[1], "go");
        while (OK(waitpid(child, NULL, WNOHANG)) == 0) wait_in(round % 2 ? WRITE : ENDLESS_EPOLL, epoll);
    }
    is_over = true;
    OK(close(ends[1]));
    join(thief), join(reader);
    return passed();
}
