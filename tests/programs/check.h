// What the test programs share. Each is an ordinary program that sets some state up, gives roam the chance to move
// it, and checks that the state is still there. It prints the same wherever it runs, and exits 1 at the first fault.
#pragma once

#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define PAGE 4096L
#define MB (1024L * 1024)
#define MS 1000000L // in nanoseconds, as all times here are
#define SECOND (1000 * MS)
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define COUNT(array) ((int)(sizeof(array) / sizeof *(array)))
#define UNUSED __attribute__((unused))

#define FAIL(format, ...) \
    (dprintf(2, "%s:%d: " format " (errno: %m)\n", __FILE__, __LINE__, ##__VA_ARGS__), _exit(1))
#define CHECK(condition) ((condition) ? (void)0 : FAIL("%s is false", #condition))
#define BETWEEN(value, low, high) \
    ({ \
        long value_ = (long)(value), low_ = (long)(low), high_ = (long)(high); \
        if (value_ < low_ || value_ > high_) FAIL("%s is %ld, not in %ld..%ld", #value, value_, low_, high_); \
    })
#define EQ(value, expected) \
    ({ \
        long value_ = (long)(value), expected_ = (long)(expected); \
        if (value_ != expected_) FAIL("%s is %ld, not %ld", #value, value_, expected_); \
    })
#define TEXT_EQ(text, expected) (strcmp(text, expected) == 0 ? (void)0 : FAIL("\"%s\" is not \"%s\"", text, expected))
// The result of a call that must not fail.
#define OK(call) \
    ({ \
        __auto_type result_ = (call); \
        if ((long)result_ == -1) FAIL("%s failed", #call); \
        result_; \
    })
#define FAILS(call, error) \
    ({ \
        long result_ = (long)(call); \
        if (result_ != -1 || errno != (error)) FAIL("%s gave %ld, not %s", #call, result_, #error); \
    })
// Runs the statements in a forked child, and gives its PID.
#define IN_CHILD(...) \
    ({ \
        pid_t child_ = OK(fork()); \
        if (child_ == 0) { \
            __VA_ARGS__; \
            _exit(0); \
        } \
        child_; \
    })

// Only home can answer this call, so `--shuffle 0` moves the process here.
static inline void move_point(void) { OK(fcntl(STDOUT_FILENO, F_GETFL)); }

// The same with no compiled code around it, for tests that hold values in registers.
#define MOVE_POINT_ASM "mov $72, %%eax; mov $1, %%edi; mov $3, %%esi; syscall\n"
#define MOVE_POINT_CLOBBERS "rax", "rdi", "rsi", "rcx", "r11", "memory"

static inline long now(clockid_t clock) {
    struct timespec time;
    OK(clock_gettime(clock, &time));
    return time.tv_sec * SECOND + time.tv_nsec;
}

static inline struct timespec timespec_of(long ns) { return (struct timespec){ns / SECOND, ns % SECOND}; }
static inline struct timeval timeval_of(long ns) { return (struct timeval){ns / SECOND, ns % SECOND / 1000}; }
static inline long ns_of_timespec(struct timespec time) { return time.tv_sec * SECOND + time.tv_nsec; }
static inline long ns_of_timeval(struct timeval time) { return time.tv_sec * SECOND + time.tv_usec * 1000; }

static inline void sleep_for(long ns) {
    struct timespec time = timespec_of(ns);
    OK(nanosleep(&time, NULL));
}

static inline uint64_t next_random(uint64_t *state) {
    uint64_t z = *state += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

// A few milliseconds of work without a call.
static inline void compute(void) {
    uint64_t state = 0;
    for (int i = 0; i < 3000000; i++) {
        state ^= next_random(&state);
        __asm__ volatile("" : "+r"(state));
    }
}

static inline void burn_cpu(long ns) {
    for (long end = now(CLOCK_THREAD_CPUTIME_ID) + ns; now(CLOCK_THREAD_CPUTIME_ID) < end;) compute();
}

static inline void fill(void *bytes, size_t length, uint64_t seed) {
    for (size_t i = 0; i < length; i++) ((uint8_t *)bytes)[i] = next_random(&seed);
}

static inline bool is_filled(const void *bytes, size_t length, uint64_t seed) {
    for (size_t i = 0; i < length; i++)
        if (((const uint8_t *)bytes)[i] != (uint8_t)next_random(&seed)) return false;
    return true;
}

static inline bool is_zero(const void *bytes, size_t length) {
    for (size_t i = 0; i < length; i++)
        if (((const uint8_t *)bytes)[i]) return false;
    return true;
}

static inline char *map_anonymous(size_t length) {
    return OK(mmap(NULL, length, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

static inline void put(int fd, const char *text) { EQ(write(fd, text, strlen(text)), strlen(text)); }

static inline void expect(int fd, const char *text) {
    char got[256] = "";
    EQ(read(fd, got, strlen(text)), strlen(text));
    TEXT_EQ(got, text);
}

static inline size_t read_to_end(int fd, char *buffer, size_t room) {
    size_t length = 0;
    for (ssize_t got; (got = OK(read(fd, buffer + length, room - length))) > 0;) length += got;
    return length;
}

// A new file that holds what `fill` makes of the seed.
static inline int create_filled(const char *path, size_t length, uint64_t seed) {
    int fd = OK(open(path, O_RDWR | O_CREAT | O_TRUNC, 0600));
    char *bytes = malloc(length);
    fill(bytes, length, seed);
    EQ(pwrite(fd, bytes, length, 0), length);
    free(bytes);
    return fd;
}

static inline int status_of(pid_t child) {
    int status;
    EQ(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), child);
    return status;
}

static inline void reap(pid_t child) { EQ(status_of(child), 0); }

static inline void end_child(pid_t child) {
    OK(kill(child, SIGKILL));
    EQ(status_of(child), SIGKILL);
}

static inline void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
    struct sigaction action = {.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags};
    OK(sigaction(signal, &action, NULL));
}

static volatile sig_atomic_t handled UNUSED;
static inline void count_signal(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { handled++; }

static inline sigset_t set_of(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    return set;
}

static inline void change_mask(int how, int signal) {
    sigset_t set = set_of(signal);
    EQ(pthread_sigmask(how, &set, NULL), 0);
}

static inline bool is_blocked(int signal) {
    sigset_t set;
    EQ(pthread_sigmask(SIG_BLOCK, NULL, &set), 0);
    return sigismember(&set, signal);
}

static inline bool is_pending(int signal) {
    sigset_t set;
    OK(sigpending(&set));
    return sigismember(&set, signal);
}

// Starts a child that sends this process a signal again and again, until `end_child` or this process's end.
static inline pid_t pester(int signal, long gap) {
    pid_t parent = getpid();
    return IN_CHILD(while (kill(parent, signal) == 0) sleep_for(gap));
}

static inline pthread_t start_thread(void *(*body)(void *), long argument) {
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, body, (void *)argument), 0);
    return thread;
}

static inline long join(pthread_t thread) {
    void *result;
    EQ(pthread_join(thread, &result), 0);
    return (long)result;
}

static char scratch[32] UNUSED;

// Moves into a new directory, which `passed` removes.
static inline void enter_scratch(void) {
    CHECK(mkdtemp(strcpy(scratch, "/tmp/scratch.XXXXXX")));
    OK(chdir(scratch));
}

static inline int remove_entry(const char *path, const struct stat *s UNUSED, int t UNUSED, struct FTW *w UNUSED) {
    return remove(path);
}

static inline int passed(void) {
    if (*scratch) OK(nftw(scratch, remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    puts("passed");
    return 0;
}
