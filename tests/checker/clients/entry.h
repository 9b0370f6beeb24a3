// What the clients write down. src/entry.rs reads it, and says what each field means.
#pragma once

#include <errno.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;

// The overseer opens these, and every witness inherits them.
enum { LOG = 3, PIPE = 4, NOTICE = 5 };

enum kind { HELLO = 1, STEP, BORN, WAITED, SENT, GOT, GOODBYE, COMPLAINT };

// 128 bytes never straddle a page of the log, so not even SIGKILL can cut an entry in two.
struct entry {
    u64 kind, token, thread, step, pid, parent, tid, host;
    u64 monotonic, wall, cpu, told_monotonic, told_wall, subject, value, relayed;
};

// The overseer keeps rewriting this with home's clocks.
struct notice {
    u64 monotonic, wall, stop, seal;
};

static inline u64 mix(u64 x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return (x ^ x >> 31) + 0x9e3779b97f4a7c15;
}

static inline u64 seal(const u64 *words, int count) {
    u64 sum = 0;
    for (int i = 0; i < count; i++) sum = mix(sum ^ words[i]);
    return sum;
}

static inline u64 now(clockid_t clock) {
    struct timespec time = {0};
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

// An entry with all that the caller can see of itself.
static inline struct entry observe(enum kind kind, u64 token) {
    u64 name[9] = {0};
    gethostname((char *)name, sizeof name);
    struct entry entry = {.kind = kind, .token = token, .pid = getpid(), .parent = getppid(), .tid = gettid()};
    entry.host = seal(name, 9);
    entry.monotonic = now(CLOCK_MONOTONIC);
    entry.wall = now(CLOCK_REALTIME);
    entry.cpu = now(CLOCK_PROCESS_CPUTIME_ID);
    return entry;
}

// For what cannot happen in a native run.
static inline _Noreturn void complain(u64 token, int line) {
    int error = errno;
    struct entry entry = observe(COMPLAINT, token);
    entry.subject = line;
    entry.value = error;
    _exit(write(LOG, &entry, sizeof entry) < 0 ? 121 : 120);
}

#define EXPECT(token, condition) ((condition) ? (void)0 : complain(token, __LINE__))

static inline void put(int file, const struct entry *entry) {
    EXPECT(entry->token, write(file, entry, sizeof *entry) == sizeof *entry);
}

// Returns 1 after a child's end, 0 if none has ended, and -1 if there is no child.
// The end is written down before the child is reaped: if the waiter is lost in between, the overseer inherits it.
static inline int wait_for_child(u64 token, int flags, pid_t *pid) {
    siginfo_t end = {0};
    if (waitid(P_ALL, 0, &end, WEXITED | WNOWAIT | flags) < 0) {
        EXPECT(token, errno == ECHILD);
        return -1;
    }
    if (!end.si_pid) return 0;
    struct entry entry = observe(WAITED, token);
    entry.subject = *pid = end.si_pid;
    entry.value = end.si_status + (end.si_code == CLD_EXITED ? 0 : 128);
    put(LOG, &entry);
    EXPECT(token, waitpid(*pid, NULL, 0) == *pid);
    return 1;
}

static inline void note_birth(u64 token, u64 child_token, pid_t child, u64 spinning_threads) {
    struct entry entry = observe(BORN, token);
    entry.subject = child_token;
    entry.value = child;
    entry.step = spinning_threads;
    put(LOG, &entry);
}
