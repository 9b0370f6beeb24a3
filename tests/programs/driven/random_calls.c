// random_calls FIRST_SEED SEQUENCES: makes random calls, and prints all that it can see of each: the result, a hash of
// its memory, and the signals that came. The transcript depends on the seeds alone, so two runs can be compared.
//
// No call may wait, since nothing would end the wait. Each sequence has a process and a directory of its own.
#include <linux/futex.h>
#include <stdarg.h>
#include <stddef.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include "random_arguments.h"

#define STEPS 250
#define WILD_STEPS 12

long step;
static char transcript[1 << 20];
static size_t noted;
static sigjmp_buf after_fault;
static volatile bool touching;
static char signal_stack[1 << 17];

// Handlers use this too, but only those that run at the end of a call.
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

static uint64_t hash(const void *memory, long length) {
    uint64_t sum = 0;
    for (const uint64_t *word = memory; length > 0; length -= 8) sum = (sum << 7 | sum >> 57) * 31 + *word++;
    return sum;
}

static long call(const char *name, long number, const long *args, int count) {
    long all[6] = {0};
    note(" %s(", name);
    for (int i = 0; i < count; i++) note(i ? " %lx" : "%lx", all[i] = args[i]);
    long result = syscall(number, all[0], all[1], all[2], all[3], all[4], all[5]);
    result = result == -1 ? -errno : result;
    note(") = %ld", result);
    return result;
}
#define WORDS(a, b, c, d, e, f, ...) (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f)
#define SEVENTH(a, b, c, d, e, f, g, ...) g
#define CALL(name, ...) \
    call(#name, SYS_##name, (long[]){WORDS(__VA_ARGS__, 0, 0, 0, 0, 0)}, SEVENTH(__VA_ARGS__, 6, 5, 4, 3, 2, 1))
// For a call that a pending signal would end, even though it has no time to wait.
#define WITHOUT_TICKS(...) (change_mask(SIG_BLOCK, TICK), __VA_ARGS__, change_mask(SIG_UNBLOCK, TICK))

static void on_signal(int signal, siginfo_t *info, void *context) {
    char here;
    uint64_t before = *(uint64_t *)&((ucontext_t *)context)->uc_sigmask, during = 0, tick = 1UL << (TICK - 1);
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, NULL, &during, 8);
    note(" <signal %d code %d value %d own %d masks %lx %lx aside %d>", signal, info->si_code, info->si_int,
         info->si_pid == getpid(), before & ~tick, during & ~tick,
         (size_t)(&here - signal_stack) < sizeof signal_stack);
}

static void on_fault(int signal, siginfo_t *info, void *context UNUSED) {
    if (!touching) flush(), FAIL("a fault at %p", info->si_addr);
    note(" <fault %d code %d at %p>", signal, info->si_code, info->si_addr);
    siglongjmp(after_fault, 1);
}

static void set_handler(int signal, void *handler, int flags) {
    struct sigaction action = {.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags};
    *(uint64_t *)&action.sa_mask = any_set() | 1UL << (TICK - 1);
    OK(sigaction(signal, &action, NULL));
}

#include "random_steps.h"

#include "random_rare_steps.h"

static void take_steps(int count);

static void *take_some_steps(void *argument UNUSED) {
    take_steps(8);
    return NULL;
}

// Only one thread or process goes on at a time, and the others take no signals.
static void hand_over(void) {
    sigset_t all, before;
    sigfillset(&all);
    EQ(pthread_sigmask(SIG_SETMASK, &all, &before), 0);
    if (one_in(2)) {
        pthread_attr_t attributes;
        pthread_t thread;
        note(" thread\n");
        pthread_attr_init(&attributes);
        pthread_attr_setsigmask_np(&attributes, &before);
        EQ(pthread_create(&thread, &attributes, take_some_steps, NULL), 0);
        join(thread);
    } else {
        note(" fork\n");
        flush();
        note("status %x", status_of(IN_CHILD(pthread_sigmask(SIG_SETMASK, &before, NULL), take_steps(8), flush())));
        next_random(&seed);
    }
    EQ(pthread_sigmask(SIG_SETMASK, &before, NULL), 0);
}

static void take_steps(int count) {
    static void (*const kinds[])(void) = {
        transfer,   transfer,   transfer,   use_descriptor,    use_descriptor,  make_descriptor,
        use_path,   use_path,   use_socket, use_socket,        look_for_events, use_signal,
        use_signal, use_memory, use_memory, ask_about_process, use_rare_call,   use_rare_call};
    for (int taken = 0; taken < count; taken++) {
        unused = WRITABLE + below(2 * PAGE);
        note("%ld", ++step);
        if (count > 8 && one_in(80)) hand_over();
        else kinds[below(COUNT(kinds))]();
        note(" memory %lx\n", hash(WRITABLE, PART));
    }
}

static void prepare(void) {
    int anonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, ends[2];
    fill(OK(mmap(WRITABLE, 3 * PART, READ_WRITE, anonymous, -1, 0)), 3 * PART, seed);
    OK(mprotect(INACCESSIBLE, PART, PROT_NONE));
    OK(mprotect(READ_ONLY, PART, PROT_READ));
    OK(mmap(WINDOW, WINDOW_PAGES * PAGE, READ_WRITE, anonymous, -1, 0));

    OK(dup2(create_filled("constant", 8 * PAGE, seed), CONSTANT_FD));
    OK(dup2(create_filled("shared", 8 * PAGE, seed), SHARED_FD));
    OK(dup2(open("shared", O_RDONLY), SHARED_AGAIN_FD));
    OK(close_range(3, CONSTANT_FD - 1, 0));
    OK(mkdir("d", 0700));
    create_filled("a", 5000, seed);
    OK(open("a", O_RDWR | O_APPEND));
    OK(open("d", O_RDONLY));
    OK(pipe2(ends, O_NONBLOCK));
    OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    OK(epoll_create1(0));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){FD_LIMIT, FD_LIMIT}));
    OK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){1L << 30, 1L << 30}));

    OK(sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL));
    int handled_signals[] = {SIGUSR1, SIGUSR2, SIGPIPE, SIGXFSZ, SIGRTMIN, SIGRTMIN + 1};
    for (int i = 0; i < COUNT(handled_signals); i++) set_handler(handled_signals[i], on_signal, 0);
    set_handler(SIGSEGV, on_fault, 0);
    set_handler(SIGBUS, on_fault, 0);
    struct sigaction tick = {.sa_sigaction = count_signal, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigfillset(&tick.sa_mask);
    OK(sigaction(TICK, &tick, NULL));
    if (one_in(2)) OK(setitimer(ITIMER_REAL, &(struct itimerval){timeval_of(7 * MS), timeval_of(MS)}, NULL));
}

static void run_sequence(long number) {
    seed = number * 0x2545f4914f6cdd1d;
    note("sequence %ld\n", number);
    prepare();
    take_steps(STEPS - WILD_STEPS);
    wild = true;
    take_steps(WILD_STEPS);
    for (int page = 0; page < WINDOW_PAGES; page++) touch(WINDOW + page * PAGE, false);
    note("\n");
    flush();
}

int main(int argc, char **argv) {
    EQ(argc, 3);
    for (long number = atol(argv[1]); number < atol(argv[1]) + atol(argv[2]); number++) {
        enter_scratch();
        reap(IN_CHILD(run_sequence(number)));
        OK(nftw(scratch, remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    }
}
