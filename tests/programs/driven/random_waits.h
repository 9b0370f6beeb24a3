// The steps of random_threads.c that wait: until a timeout, a partner or a handler ends the wait.

enum wait {
    NANOSLEEP, SLEEP_UNTIL, POLL, PPOLL, SELECT, PSELECT, EPOLL_WAIT, EPOLL_PWAIT, EPOLL_PWAIT2, SIGTIMEDWAIT,
    FUTEX, FUTEX_UNTIL, SEMAPHORE, SOCKET_READ, SOCKET_RECEIVE, WAIT_KINDS
};
#define FOR_EVER (-1)
// Longer than any test takes.
#define LONG_TIME (1000 * SECOND)

struct awaited {
    enum wait kind;
    int ends[2], epoll, semaphores;
    pid_t pid, tid;
    atomic_int word;
    // For a partner that interrupts.
    int signal;
    atomic_bool is_over;
};

static void prepare_wait(struct awaited *it, enum wait first) {
    *it = (struct awaited){.kind = first + below(WAIT_KINDS - first), .semaphores = self->semaphores};
    it->pid = getpid(), it->tid = self->tid;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, it->ends));
    it->epoll = OK(epoll_create1(0));
    OK(epoll_ctl(it->epoll, EPOLL_CTL_ADD, it->ends[0], &(struct epoll_event){.events = EPOLLIN}));
}

static void finish_wait(struct awaited *it) { OK(close(it->ends[0])), OK(close(it->ends[1])), OK(close(it->epoll)); }

static void wait_for(struct awaited *it, long ns) {
    struct timespec span = timespec_of(ns), deadline = timespec_of(now(CLOCK_MONOTONIC) + ns), left = {7, 7};
    struct timeval coarse = timeval_of(ns);
    struct timespec *timeout = ns == FOR_EVER ? NULL : &span;
    int fd = it->ends[0], ms = timeout ? ns / MS : -1;
    struct pollfd polled = {.fd = fd, .events = POLLIN};
    struct epoll_event event;
    struct sembuf down = {.sem_op = -1};
    uint64_t mask = own_mask() | bit(SIGTERM), wanted = bit(AWAITED);
    long packed_mask[2] = {(long)&mask, 8};
    char byte;
    fd_set readable;
    FD_ZERO(&readable);
    FD_SET(fd, &readable);
    if (timeout) OK(setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &coarse, sizeof coarse));

    switch (it->kind) {
    case NANOSLEEP:
        CALL(nanosleep, &span, &left);
        return note(" left %s", left.tv_sec == 7 && left.tv_nsec == 7 ? "untouched" : "written");
    case SLEEP_UNTIL: CALL(clock_nanosleep, CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL); break;
    case POLL: CALL(poll, &polled, 1, ms); break;
    case PPOLL: CALL(ppoll, &polled, 1, timeout, one_in(2) ? &mask : NULL, 8); break;
    case SELECT: CALL(select, fd + 1, &readable, NULL, NULL, timeout ? &coarse : NULL); break;
    case PSELECT: CALL(pselect6, fd + 1, &readable, NULL, NULL, timeout, one_in(2) ? packed_mask : NULL); break;
    case EPOLL_WAIT: CALL(epoll_wait, it->epoll, &event, 1, ms); break;
    case EPOLL_PWAIT: CALL(epoll_pwait, it->epoll, &event, 1, ms, &mask, 8); break;
    case EPOLL_PWAIT2: CALL(epoll_pwait2, it->epoll, &event, 1, timeout, one_in(2) ? &mask : NULL, 8); break;
    case SIGTIMEDWAIT: CALL(rt_sigtimedwait, &wanted, NULL, timeout, 8); break;
    case FUTEX:
    case FUTEX_UNTIL: {
        bool is_relative = it->kind == FUTEX;
        long result = syscall(SYS_futex, &it->word, is_relative ? FUTEX_WAIT_PRIVATE : FUTEX_WAIT_BITSET_PRIVATE, 0,
                              is_relative || !timeout ? timeout : &deadline, NULL, FUTEX_BITSET_MATCH_ANY);
        // The partner may have been first.
        note_result("futex", result == -1 && errno == EAGAIN ? 0 : result);
        break;
    }
    case SEMAPHORE: timeout ? CALL(semtimedop, it->semaphores, &down, 1, timeout) : CALL(semop, it->semaphores, &down, 1); break;
    case SOCKET_READ: CALL(read, fd, &byte, 1); break;
    default: CALL(recvfrom, fd, &byte, 1, 0, NULL, NULL);
    }
}

static void wake(void *props) {
    struct awaited *it = props;
    switch (it->kind) {
    case SIGTIMEDWAIT: OK(tgkill(it->pid, it->tid, AWAITED)); break;
    case SEMAPHORE: OK(semop(it->semaphores, &(struct sembuf){.sem_op = 1}, 1)); break;
    case FUTEX:
    case FUTEX_UNTIL: it->word = 1; OK(syscall(SYS_futex, &it->word, FUTEX_WAKE_PRIVATE, 1)); break;
    default: put(it->ends[1], "x");
    }
}

static void time_out(void) {
    struct awaited it;
    prepare_wait(&it, NANOSLEEP);
    long ns = (1 + below(15)) * MS, began = now(CLOCK_MONOTONIC);
    wait_for(&it, ns);
    // A socket's timeout is counted in ticks, of 10 ms at most, and a host's clock may lag a little behind home's.
    long slack = it.kind >= SOCKET_READ ? 10 * MS : 0;
    if (now(CLOCK_MONOTONIC) - began < ns - slack) note(" early");
    finish_wait(&it);
}

static void be_woken(void) {
    struct awaited it;
    prepare_wait(&it, POLL);
    struct partner partner = {.play = wake, .props = &it};
    start_partner(&partner, it.kind != FUTEX && it.kind != FUTEX_UNTIL);
    wait_for(&it, one_in(2) ? FOR_EVER : LONG_TIME);
    await_partner(&partner);
    finish_wait(&it);
}

// A signal that comes before the call has begun ends nothing, so they go on until one has.
static void interrupt(void *props) {
    struct awaited *it = props;
    for (long gap = MS; !it->is_over; gap += gap / 2) OK(tgkill(it->pid, it->tid, it->signal)), sleep_for(gap);
}

static void interrupt_and_wake(void *props) {
    struct awaited *it = props;
    for (int i = 0; i < 3; i++) OK(tgkill(it->pid, it->tid, it->signal)), sleep_for(MS);
    wake(it);
}

static void be_interrupted(void) {
    struct awaited it;
    prepare_wait(&it, NANOSLEEP);
    it.signal = one_in(2) ? RESTARTING : INTERRUPTING;
    long ns = it.kind < POLL || one_in(2) ? LONG_TIME : FOR_EVER;
    bool restarts = it.signal == RESTARTING && ns == FOR_EVER && it.kind >= FUTEX && it.kind != SEMAPHORE;
    struct partner partner = {.play = restarts ? interrupt_and_wake : interrupt, .props = &it};
    start_partner(&partner, false);
    change_mask(SIG_UNBLOCK, it.signal);
    wait_for(&it, ns);
    it.is_over = true;
    await_partner(&partner);
    change_mask(SIG_BLOCK, it.signal);
    finish_wait(&it);
}

static void call_nothing(void) {
    long numbers[] = {-1, -2, INT32_MIN, 5000, 1L << 32 | SYS_getpgid};
    long result = syscall(numbers[below(COUNT(numbers))], -1L);
    note_result("nothing", result);
}
