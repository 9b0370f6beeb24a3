// random_events FIRST_SEED SEQUENCES: takes random steps in which something befalls a process. CPU timers run out, a mapped
// file is shortened and regrown, children are watched through pidfds, and processes with several threads are signalled.
// Each step waits for its outcome, so the transcript depends on the seeds alone, and two runs can be compared.
#include <stdarg.h>
#include <sys/signalfd.h>

#include "check.h"

#define STEPS 40
#define WINDOW ((char *)0x20000000)
#define WINDOW_PAGES 6
#define MOST_THREADS 4
#define LONG_TIME (1000 * SECOND)

static uint64_t seed;
static char transcript[1 << 16];
static size_t noted;
static int file;
static sigjmp_buf after_fault;
static volatile int last_code;

static long below(long bound) { return next_random(&seed) % bound; }
static bool one_in(long chances) { return below(chances) == 0; }
#define ANY(...) ((const long[]){__VA_ARGS__}[below(sizeof((long[]){__VA_ARGS__}) / sizeof(long))])

__attribute__((format(printf, 1, 2))) static void note(const char *format, ...) {
    va_list values;
    va_start(values, format);
    noted += vsnprintf(transcript + noted, sizeof transcript - noted, format, values);
    va_end(values);
    CHECK(noted < sizeof transcript);
}

static void flush(void) {
    EQ(write(STDOUT_FILENO, transcript, noted), noted);
    noted = 0;
}

static long note_result(const char *name, long result) {
    note(" %s = %ld", name, result == -1 ? -errno : result);
    return result;
}
#define CALL(name, ...) note_result(#name, syscall(SYS_##name, __VA_ARGS__))

static void work(void) { compute(), move_point(); }

static void on_timer(int signal UNUSED, siginfo_t *info, void *context UNUSED) { handled++, last_code = info->si_code; }

static void note_timer(struct itimerval timer) {
    note(" <armed %d every %ld>", ns_of_timeval(timer.it_value) > LONG_TIME / 2, ns_of_timeval(timer.it_interval));
}

static void set_timer(int which, long first, long period) {
    OK(setitimer(which, &(struct itimerval){timeval_of(period), timeval_of(first)}, NULL));
}

static void await_clock_timer(clockid_t clock, int signal, long span) {
    timer_t timer;
    OK(timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal}, &timer));
    long start = now(clock);
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = timespec_of(span)}, NULL));
    while (!handled) work();
    _exit(now(clock) - start < span ? 100 : handled);
}

// A timer that is left armed lasts into later steps.
static void use_cpu_timer(void) {
    int which = ANY(ITIMER_VIRTUAL, ITIMER_PROF), signal = which == ITIMER_PROF ? SIGPROF : SIGVTALRM, way = below(7);
    long span = (1 + below(8)) * MS;
    clockid_t clock = ANY(CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID);
    struct itimerval timer;
    siginfo_t info;
    handled = last_code = 0;
    note(" timer %d way %d", which, way);
    switch (way) {
    case 0: set_timer(which, LONG_TIME, ANY(0, span)); break;
    case 1:
        set_timer(which, span, 0);
        while (!handled) work();
        break;
    case 2:
        set_timer(which, span, span);
        while (handled < 3) work();
        set_timer(which, 0, 0);
        handled = 0;
        break;
    case 3:
        change_mask(SIG_BLOCK, signal);
        set_timer(which, span, 0);
        while (!is_pending(signal)) work();
        if (one_in(2)) CALL(rt_sigtimedwait, &(uint64_t){1UL << (signal - 1)}, &info, NULL, 8), last_code = info.si_code;
        change_mask(SIG_UNBLOCK, signal);
        break;
    case 4:
        note(" child %x", status_of(IN_CHILD(OK(getitimer(which, &timer)), _exit(timerisset(&timer.it_value)))));
        break;
    case 5:
        note(" child %x", status_of(IN_CHILD(sigaction(signal, &(struct sigaction){0}, NULL); set_timer(which, span, 0); for (;;) work())));
        break;
    case 6: note(" child %x", status_of(IN_CHILD(await_clock_timer(clock, signal, span))));
    }
    work();
    OK(getitimer(which, &timer));
    note_timer(timer);
    note(" handled %d code %d", handled, last_code);
}

static void on_fault(int signal, siginfo_t *info, void *context UNUSED) {
    note(" <fault %d code %d>", signal, info->si_code);
    siglongjmp(after_fault, 1);
}

static void touch(volatile char *byte, int value) {
    if (sigsetjmp(after_fault, true)) return;
    if (value) *byte = value;
    else note(" %d", *byte);
}

// Only three bytes of each page are used, so that reads find what was written.
static long any_place(void) {
    long page = below(WINDOW_PAGES);
    return page * PAGE + below(3) * 2000;
}

static void use_mapping(void) {
    long first = below(WINDOW_PAGES), length = (1 + below(WINDOW_PAGES - first)) * PAGE, offset = below(3) * PAGE;
    long size = any_place(), place = any_place(), way = below(9);
    long kind = ANY(MAP_PRIVATE, MAP_PRIVATE, MAP_SHARED, MAP_PRIVATE | MAP_ANONYMOUS);
    note(" mapping way %ld", way);
    switch (way) {
    case 0:
    case 1: CALL(mmap, WINDOW + first * PAGE, length, READ_WRITE, MAP_FIXED | kind, file, offset); break;
    case 2: CALL(ftruncate, file, size); break;
    case 3: CALL(truncate, "mapped", size); break;
    case 4: reap(IN_CHILD(OK(ftruncate(file, size)))); break;
    case 5: OK(close(OK(open("mapped", O_WRONLY | O_TRUNC)))), CALL(ftruncate, file, size); break;
    case 6: CALL(pwrite64, file, &(char){1 + below(99)}, 1, place); break;
    default: touch(WINDOW + place, 1 + below(99));
    }
    for (long page = 0; page < WINDOW_PAGES; page++)
        if (one_in(2)) touch(WINDOW + page * PAGE + place % PAGE, 0);
    char byte = 0;
    CALL(pread64, file, &byte, 1, place);
    note(" byte %d", byte);
}

static void use_pidfd(void) {
    int ends[2], code = below(100), signal = ANY(0, SIGTERM, SIGKILL, SIGUSR1, SIGRTMIN);
    OK(pipe(ends));
    pid_t child = IN_CHILD(expect(ends[0], "x"), _exit(code));
    int pidfd = OK(syscall(SYS_pidfd_open, child, 0));
    struct pollfd polled = {pidfd, POLLIN, 0};
    siginfo_t info = {.si_signo = signal, .si_code = SI_QUEUE};
    CALL(poll, &polled, 1, below(3));
    if (one_in(3)) {
        int copy = OK(syscall(SYS_pidfd_getfd, pidfd, file, 0));
        CALL(lseek, copy, 0, SEEK_END), OK(close(copy));
    }
    if (one_in(3)) {
        siginfo_t change;
        CALL(pidfd_send_signal, pidfd, SIGSTOP, NULL, 0), CALL(waitid, P_PIDFD, pidfd, &change, WSTOPPED, NULL);
        note(" code %d", change.si_code);
        CALL(poll, &polled, 1, 0), CALL(pidfd_send_signal, pidfd, SIGCONT, NULL, 0);
    }
    CALL(pidfd_send_signal, pidfd, signal, one_in(2) ? &info : NULL, 0);
    if (!signal) put(ends[1], "x");
    bool has_ended = one_in(2) && CALL(poll, &polled, 1, -1) == 1;
    bool by_pidfd = one_in(2);
    CALL(waitid, by_pidfd ? P_PIDFD : P_PID, by_pidfd ? pidfd : child, &info, WEXITED | (has_ended ? WNOHANG : 0), NULL);
    note(" own %d code %d status %d", info.si_pid == child, info.si_code, info.si_status);
    CALL(pidfd_send_signal, pidfd, 0, NULL, 0), CALL(waitid, P_PIDFD, pidfd, &info, WEXITED, NULL);
    OK(close(pidfd)), OK(close(ends[0])), OK(close(ends[1]));
}

// All threads of a child block the signal, but for the taker while it waits for that.
static struct {
    int signal, taker, way, reports[2], pastimes[MOST_THREADS];
} plan;
static __thread int own_index;

static void report(int code, int value) { EQ(write(plan.reports[1], (int[]){own_index, code, value}, 12), 12); }
static void report_signal(int signal UNUSED, siginfo_t *info, void *context UNUSED) { report(info->si_code, info->si_int); }

static void *play(void *argument) {
    own_index = (long)argument;
    sigset_t set = set_of(plan.signal), none;
    sigemptyset(&none);
    bool is_taker = own_index == plan.taker;
    int fd = is_taker && plan.way == 2 ? OK(signalfd(-1, &set, 0)) : -1;
    if (is_taker && plan.way == 3) change_mask(SIG_UNBLOCK, plan.signal);
    for (;;) {
        siginfo_t info;
        struct signalfd_siginfo record;
        if (is_taker && plan.way == 0) sigsuspend(&none);
        else if (is_taker && plan.way == 1) OK(TEMP_FAILURE_RETRY(sigwaitinfo(&set, &info))), report(info.si_code, info.si_int);
        else if (fd >= 0) OK(read(fd, &record, sizeof record)), report(record.ssi_code, record.ssi_int);
        else if (plan.pastimes[own_index] == 0) compute();
        else if (plan.pastimes[own_index] == 1) usleep(3000);
        else pause();
    }
    return NULL;
}

static void signal_threads(void) {
    int count = 2 + below(MOST_THREADS - 1), seen[3], status;
    plan.signal = ANY(SIGUSR1, SIGURG, SIGRTMIN), plan.taker = below(count), plan.way = below(4);
    for (int i = 0; i < count; i++) plan.pastimes[i] = below(4);
    OK(pipe(plan.reports));
    pid_t child = IN_CHILD({
        change_mask(SIG_BLOCK, plan.signal);
        handle(plan.signal, report_signal, 0);
        for (long i = 1; i < count; i++) start_thread(play, i);
        put(plan.reports[1], "ready");
        play(0);
    });
    OK(close(plan.reports[1]));
    expect(plan.reports[0], "ready");
    note(" signal %d for thread %d of %d way %d", plan.signal, plan.taker, count, plan.way);
    for (int left = 1 + below(3); left > 0; left--) {
        bool is_stopped = one_in(4);
        if (is_stopped) OK(kill(child, SIGSTOP)), OK(waitpid(child, &status, WUNTRACED)), note(" status %x", status);
        OK(one_in(2) ? kill(child, plan.signal) : sigqueue(child, plan.signal, (union sigval){.sival_int = left}));
        if (is_stopped) OK(kill(child, SIGCONT));
        EQ(read(plan.reports[0], seen, sizeof seen), sizeof seen);
        note(" <thread %d code %d value %d>", seen[0], seen[1], seen[2]);
    }
    OK(kill(child, ANY(SIGTERM, SIGKILL, SIGUSR2)));
    note(" status %x", status_of(child));
    CALL(read, plan.reports[0], seen, sizeof seen);
    OK(close(plan.reports[0]));
}

static void run_sequence(long number) {
    static void (*const kinds[])(void) = {use_cpu_timer, use_mapping, use_mapping, use_mapping, use_pidfd, signal_threads};
    seed = number * 0x2545f4914f6cdd1d;
    note("sequence %ld\n", number);
    file = create_filled("mapped", WINDOW_PAGES * PAGE, seed);
    OK(mmap(WINDOW, WINDOW_PAGES * PAGE, READ_WRITE, MAP_FIXED | MAP_PRIVATE, file, 0));
    handle(SIGBUS, on_fault, 0);
    handle(SIGVTALRM, on_timer, SA_RESTART), handle(SIGPROF, on_timer, SA_RESTART);
    for (int step = 1; step <= STEPS; step++) {
        note("%d", step);
        kinds[below(COUNT(kinds))]();
        note("\n");
        flush();
    }
}

int main(int argc, char **argv) {
    EQ(argc, 3);
    for (long number = atol(argv[1]); number < atol(argv[1]) + atol(argv[2]); number++) {
        enter_scratch();
        reap(IN_CHILD(run_sequence(number)));
        OK(nftw(scratch, remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    }
}
