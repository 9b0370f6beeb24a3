// The signals and children of random_threads.c.

#define NO_FLOOD ((timer_t)-1)

static atomic_int counted, out_of_order;

static void count_in_order(int signal UNUSED, siginfo_t *info, void *context UNUSED) {
    out_of_order += info->si_int != counted++ || gettid() != getpid();
}

static void note_signal(int signal, siginfo_t *info, void *context) {
    uint64_t before = *(uint64_t *)&((ucontext_t *)context)->uc_sigmask;
    note(" <signal %d code %d value %d from mask %lx>", signal, info->si_code, info->si_int, before);
}

// Threads and children inherit all this.
static void prepare_signals(void) {
    signal(SIGINT, SIG_DFL);
    signal(IGNORED, SIG_IGN);
    signal(SIGALRM, SIG_IGN);
    handle(COUNTED, count_in_order, SA_RESTART);
    handle(QUEUED, note_signal, 0);
    handle(INTERRUPTING, count_signal, 0);
    handle(RESTARTING, count_signal, SA_RESTART);
    int blocked[] = {COUNTED, QUEUED, INTERRUPTING, RESTARTING, AWAITED};
    for (int i = 0; i < COUNT(blocked); i++) change_mask(SIG_BLOCK, blocked[i]);
}

// Children of the main thread that signal the process.
struct rain {
    pid_t ignored[2], handled;
    int count;
};

static struct rain start_rain(void) {
    int ignored[] = {IGNORED, SIGCHLD, SIGWINCH, SIGURG};
    struct rain rain = {.count = below(20)};
    pid_t parent = getpid();
    for (int i = 0; i < COUNT(rain.ignored); i++)
        if (!one_in(3)) {
            int signal = ignored[below(COUNT(ignored))];
            rain.ignored[i] = pester(signal, MS / 10 + below(3 * MS));
        }
    if (one_in(3)) OK(setitimer(ITIMER_REAL, &(struct itimerval){timeval_of(2 * MS), timeval_of(MS)}, NULL));
    change_mask(SIG_UNBLOCK, COUNTED);
    rain.handled = IN_CHILD(for (int i = 0; i < rain.count; i++) {
        OK(sigqueue(parent, COUNTED, (union sigval){.sival_int = i}));
        sleep_for(3 * MS);
    });
    return rain;
}

static void end_rain(struct rain rain) {
    reap(rain.handled);
    for (int i = 0; i < COUNT(rain.ignored); i++)
        if (rain.ignored[i]) end_child(rain.ignored[i]);
    note(" %d of %d signals, %d out of order", counted, rain.count, out_of_order);
}

// An ignored signal for this thread, every few microseconds.
static timer_t start_flood(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = IGNORED, ._sigev_un._tid = self->tid};
    struct timespec period = timespec_of(5000 + below(100000));
    timer_t timer;
    OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL));
    note(" in a flood");
    return timer;
}

static void queue_signals(void) {
    int count = 1 + below(4), kind = below(5);
    uint64_t queued = bit(QUEUED), open = own_mask() & ~queued;
    for (int i = 0; i < count; i++) EQ(pthread_sigqueue(pthread_self(), QUEUED, (union sigval){.sival_int = below(100)}), 0);
    note(" pending %d", is_pending(QUEUED));
    if (kind == 0) change_mask(SIG_UNBLOCK, QUEUED), change_mask(SIG_BLOCK, QUEUED);
    while (is_pending(QUEUED)) {
        if (kind == 1) {
            CALL(rt_sigsuspend, &open, 8);
        } else if (kind == 2) {
            CALL(ppoll, NULL, 0, NULL, &open, 8);
        } else if (kind == 3) {
            siginfo_t info;
            CALL(rt_sigtimedwait, &queued, &info, NULL, 8);
            note(" value %d", info.si_int);
        } else {
            struct signalfd_siginfo info;
            int fd = OK(syscall(SYS_signalfd4, -1, &queued, 8, 0));
            CALL(read, fd, &info, sizeof info);
            note(" value %d", info.ssi_int);
            OK(close(fd));
        }
    }
}

static void note_end(pid_t child, int options) {
    int status = 0;
    note_result("wait4", waitpid(child, &status, options) == child ? 0 : -1);
    note(" status %x", status);
}

static void *kill_own_process(void *argument UNUSED) {
    kill(getpid(), SIGTERM);
    _exit(1);
}

static void raise_child(void) {
    char code[8];
    sprintf(code, "%ld", below(100));
    uint64_t mask = own_mask();
    struct tms before, after;
    times(&before);
    pid_t child;
    switch (below(7)) {
    case 5: child = IN_CHILD(start_thread(kill_own_process, 0); for (;;) pause()); break;
    case 6:
        // A child that has threads and children of its own.
        child = IN_CHILD({
            self->noted = 0, self->tid = gettid();
            send_much();
            be_interrupted();
            uint64_t sum = 0;
            for (size_t at = 0; at < self->noted; at++) sum = sum * 31 + self->transcript[at];
            _exit(sum % 251);
        });
        break;
    case 0: child = IN_CHILD(_exit(own_mask() == mask ? atoi(code) : 255)); break;
    case 1: child = IN_CHILD(execl("/proc/self/exe", "random_threads", code, NULL), _exit(255)); break;
    case 2:
        if ((child = vfork()) == 0) execl("/proc/self/exe", "random_threads", code, NULL), _exit(255);
        break;
    case 3:
        child = IN_CHILD(for (;;) pause());
        sleep_for(below(3 * MS));
        OK(kill(child, one_in(2) ? SIGTERM : SIGKILL));
        break;
    default:
        child = IN_CHILD(sleep_for(LONG_TIME));
        OK(kill(child, SIGSTOP));
        note_end(child, WUNTRACED);
        OK(kill(child, SIGCONT));
        note_end(child, WCONTINUED);
        OK(kill(child, SIGINT));
    }
    note_end(child, 0);
    struct rusage children;
    OK(getrusage(RUSAGE_CHILDREN, &children));
    times(&after);
    if (after.tms_utime < before.tms_utime || after.tms_stime < before.tms_stime) note(" own time fell");
    if (after.tms_cutime < ns_of_timeval(children.ru_utime) / (10 * MS)) note(" children's user time fell");
    if (after.tms_cstime < ns_of_timeval(children.ru_stime) / (10 * MS)) note(" children's system time fell");
}
