// Calls that are made so often that a host patches them stay exact: under signals, forks, threads and bad pointers.
#include "check.h"
#include <ucontext.h>

enum { WORDS = 40000, HOT = 300, THREADS = 3 };

extern const char hot_site[], after_hot_site[], __executable_start[], etext[];

// A call whose instruction has room for a patch, and that checks what the instruction must leave alone.
__attribute__((noinline, noclone)) static long raw(long number, long a, long b, long c, long flags) {
    const long arithmetic = 0x8d5;
    register long d __asm__("r10") = 10, e __asm__("r8") = 8, f __asm__("r9") = 9, saved __asm__("r11");
    long first = a, second = b, third = c, back, red_zone, after = flags & arithmetic;
    __asm__ volatile("sub $128, %%rsp; push %[after]; popf; movq $77, -128(%%rsp)\n"
                     "hot_site: syscall\n"
                     "after_hot_site: .byte 0x0f, 0x1f, 0x80, 0, 0, 0, 0\n"
                     "mov -128(%%rsp), %[red_zone]; pushf; pop %[after]; add $128, %%rsp"
                     : "+a"(number), "+D"(first), "+S"(second), "+d"(third), "+r"(d), "+r"(e), "+r"(f), "=c"(back),
                       "=r"(saved), [after] "+r"(after), [red_zone] "=r"(red_zone)::"memory");
    CHECK(first == a && second == b && third == c && d == 10 && e == 8 && f == 9 && red_zone == 77);
    EQ(back, after_hot_site);
    EQ(after & arithmetic, flags & arithmetic);
    EQ(saved & arithmetic, flags & arithmetic);
    return number;
}

// Each word of the file is its own index.
static int open_words(void) {
    static long words[WORDS];
    if (access("words", F_OK) != 0) {
        for (long i = 0; i < WORDS; i++) words[i] = i;
        int fd = OK(creat("words", 0600));
        EQ(write(fd, words, sizeof words), sizeof words);
        OK(close(fd));
        sleep_for(20 * MS); // or the read might not seem later than the write, and the file not be cached
        EQ(read(fd = OK(open("words", O_RDONLY)), words, 1), 1);
        OK(close(fd));
    }
    return OK(open("words", O_RDONLY));
}

static long user_ns, system_ns;

static void check_usage(long flags) {
    struct rusage usage;
    long before = now(CLOCK_PROCESS_CPUTIME_ID);
    EQ(raw(SYS_getrusage, RUSAGE_SELF, (long)&usage, 0, flags), 0);
    CHECK(ns_of_timeval(usage.ru_utime) >= user_ns && ns_of_timeval(usage.ru_stime) >= system_ns);
    CHECK(usage.ru_utime.tv_usec < 1000000 && usage.ru_stime.tv_usec < 1000000);
    user_ns = ns_of_timeval(usage.ru_utime), system_ns = ns_of_timeval(usage.ru_stime);
    BETWEEN(user_ns + system_ns, before - MS, now(CLOCK_PROCESS_CPUTIME_ID) + MS);
}

static void read_on(int fd, long *next, long count) {
    for (uint64_t state = *next; count-- > 0;) {
        long word, flags = next_random(&state);
        if (*next == WORDS) {
            EQ(raw(SYS_read, fd, (long)&word, sizeof word, flags), 0);
            EQ(raw(SYS_lseek, fd, -8L * WORDS, SEEK_END, flags), *next = 0);
        }
        EQ(raw(SYS_read, fd, (long)&word, sizeof word, flags), sizeof word);
        EQ(word, (*next)++);
        EQ(raw(SYS_lseek, fd, 0, SEEK_CUR, flags), 8 * *next);
        check_usage(flags);
    }
}

// A handler finds the thread in the program, the C library or the vDSO, and never in a patch.
static void look_at_frame(int signal UNUSED, siginfo_t *info UNUSED, void *context) {
    const char *at = (char *)((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    CHECK((at >= __executable_start && at < etext) || (long)at > (long)&at - 4096 * 1024 * MB);
    CHECK(at <= after_hot_site || at >= after_hot_site + 7);
    handled++;
}

static void under_signals(void) {
    int fd = open_words();
    long next = 0;
    handle(SIGALRM, look_at_frame, SA_RESTART);
    read_on(fd, &next, HOT);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){timeval_of(20 * MS), timeval_of(MS)}, NULL));
    while (handled < 30) read_on(fd, &next, 1);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){}, NULL));
    OK(close(fd));
}

static void across_a_fork(void) {
    int fd = open_words();
    long next = 0;
    read_on(fd, &next, HOT);
    reap(IN_CHILD({
        CHECK(memcmp(hot_site, "\x0f\x05\x0f\x1f\x80\0\0\0\0", 9) == 0);
        user_ns = system_ns = 0;
        read_on(fd, &next, 20);
    }));
    next += 20;
    read_on(fd, &next, 20);
    OK(close(fd));
}

static void with_mistakes(void) {
    int fd = open_words();
    long next = 0, word;
    char *edge = map_anonymous(2 * PAGE) + PAGE;
    OK(mprotect(edge, PAGE, PROT_NONE));
    read_on(fd, &next, HOT);
    EQ(raw(SYS_read, fd, (long)edge, 8, 0), -EFAULT);
    EQ(raw(SYS_lseek, fd, -1, SEEK_SET, 0), -EINVAL);
    EQ(raw(SYS_lseek, fd, 0, 77, 0), -EINVAL);
    EQ(raw(SYS_getrusage, RUSAGE_SELF, (long)edge - 8, 0, 0), -EFAULT);
    read_on(fd, &next, HOT);
    // The number now stands for something else, and then for nothing.
    int zero = OK(open("/dev/zero", O_RDONLY));
    OK(dup2(zero, fd));
    EQ(raw(SYS_read, fd, (long)&word, 8, 0), 8);
    EQ(word, 0);
    OK(close(fd));
    EQ(raw(SYS_read, fd, (long)&word, 8, 0), -EBADF);
}

static void in_another_folder(void) {
    struct stat status;
    OK(mkdir("empty", 0700));
    for (int i = 0; i < HOT; i++) EQ(raw(SYS_stat, (long)"words", (long)&status, 0, i) ?: status.st_size, 8 * WORDS);
    EQ(raw(SYS_stat, (long)"word", (long)&status, 0, 0), -ENOENT);
    EQ(raw(SYS_stat, (long)"wordsmith", (long)&status, 0, 0), -ENOENT);
    OK(chdir("empty"));
    EQ(raw(SYS_stat, (long)"words", (long)&status, 0, 0), -ENOENT);
    OK(chdir(".."));
}

static atomic_int times_read[WORDS];

static void *take_words(void *fd) {
    long words[40], got, last_ns = 0;
    while ((got = raw(SYS_read, (long)fd, (long)words, sizeof words, 0)) > 0) {
        for (int i = 0; i < got / 8; i++) times_read[words[i]]++;
        long ns = now(CLOCK_THREAD_CPUTIME_ID);
        CHECK(ns >= last_ns);
        last_ns = ns;
    }
    EQ(got, 0);
    return NULL;
}

static void among_threads(void) {
    pthread_t threads[THREADS];
    long fd = open_words();
    for (int i = 0; i < THREADS; i++) EQ(pthread_create(&threads[i], NULL, take_words, (void *)fd), 0);
    for (int i = 0; i < THREADS; i++) EQ(pthread_join(threads[i], NULL), 0);
    for (int i = 0; i < WORDS; i++) EQ(times_read[i], 1);
}

int main(void) {
    enter_scratch();
    under_signals();
    across_a_fork();
    with_mistakes();
    in_another_folder();
    among_threads();
    return passed();
}
