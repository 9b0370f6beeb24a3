// Arguments for random_calls.c: memory of every kind, and numbers at the edges of what calls take.
#pragma once

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "check.h"

// At fixed addresses, so that pointers can be in the transcript: writable, inaccessible, read-only, and not there.
#define PART (64 * PAGE)
#define WRITABLE ((char *)0x10000000)
#define INACCESSIBLE (WRITABLE + PART)
#define READ_ONLY (WRITABLE + 2 * PART)
#define UNMAPPED (WRITABLE + 3 * PART)
// Pages that the calls map, protect and unmap.
#define WINDOW ((char *)0x20000000)
#define WINDOW_PAGES 12
// The calls keep to descriptors from 3 up to this. Those of the program itself lie above.
#define FD_LIMIT 16
enum { CONSTANT_FD = 100, SHARED_FD, SHARED_AGAIN_FD };
// Interrupts the calls at any moment, and is kept out of every set.
#define TICK SIGALRM

static uint64_t seed;
// Buffers may be good only in part, or overlap. Such calls may be made at home, so they come last in a sequence.
static bool wild;
// The first byte that no argument of this call has taken.
static char *unused;

static long below(long limit) { return next_random(&seed) % limit; }
static bool one_in(long cases) { return below(cases) == 0; }
#define ANY(...) \
    ({ \
        const long choices_[] = {__VA_ARGS__}; \
        choices_[below(COUNT(choices_))]; \
    })
#define SOME(...) \
    ({ \
        const long flags_[] = {__VA_ARGS__}; \
        long chosen_ = 0; \
        for (int i_ = 0; i_ < COUNT(flags_); i_++) chosen_ |= one_in(COUNT(flags_) + 1) ? flags_[i_] : 0; \
        chosen_; \
    })

// The kernel looks only at the low half of an `int`.
static long as_int(long value) { return one_in(16) ? (uint32_t)value | 0x5a5aL << 32 : value; }
static long any_fd(void) { return as_int(one_in(24) ? ANY(-1, 999, INT32_MIN) : 3 + below(FD_LIMIT - 3)); }
static long any_directory(void) { return one_in(6) ? any_fd() : AT_FDCWD; }
static long any_offset(void) { return one_in(8) ? ANY(-1, PAGE, 1L << 20, INT64_MAX, INT64_MIN) : below(9000); }
static int any_signal(void) { return ANY(SIGUSR1, SIGUSR2, SIGPIPE, SIGURG, SIGRTMIN, SIGRTMIN + 1); }

static long any_length(void) {
    return one_in(3) ? ANY(0, 1, 7, 8, 9, 511, 512, PAGE - 1, PAGE, PAGE + 1, 3 * PAGE + 5) : below(300);
}

static char *bad_pointer(void) {
    return (char *)ANY(0, 1, (long)INACCESSIBLE + below(PAGE), (long)UNMAPPED, 1L << 47, -PAGE, -1);
}

static char *good_room(long length) {
    char *room = unused + ANY(0, 0, 1, 8, 8 + below(64));
    CHECK((unused = room + length) < INACCESSIBLE - 4 * PAGE);
    return room;
}

// Room for the kernel to write to, if it is lucky.
static char *room(long length) {
    if (wild && one_in(3)) return one_in(3) ? WRITABLE : (one_in(4) ? UNMAPPED : INACCESSIBLE) - below(length + 1);
    if (wild && one_in(12)) return READ_ONLY;
    return one_in(14) ? bad_pointer() : good_room(length);
}

// Bytes to transfer: these may also lie in read-only memory, or in the window.
static char *bytes(long length) {
    if (one_in(10) && (wild || length <= PAGE)) return WINDOW + (1 + below(WINDOW_PAGES - 1)) * PAGE - length;
    return one_in(20) ? READ_ONLY + below(PAGE) : room(length);
}

// A copy of a structure, or a bad pointer. A wild one is cut off by the end of memory.
static char *copy(const void *value, long length) {
    static long last_cut_for = -1;
    extern long step;
    if (wild && last_cut_for != step && one_in(4)) {
        long kept = below(length + 1);
        last_cut_for = step;
        return memcpy(INACCESSIBLE - kept, value, kept);
    }
    return one_in(20) ? bad_pointer() : memcpy(good_room(length), value, length);
}
#define COPY(type, ...) copy(&(type){__VA_ARGS__}, sizeof(type))

static char *any_path(void) {
    static const char *const paths[] = {"a", "a", "b", "b", "c", "d", "d", "d/a", "d/", "d/../b", "./c", "", "a/x"};
    static char endless[PAGE + 40];
    if (one_in(40)) {
        long length = ANY(255, 256, PAGE - 1, PAGE, PAGE + 1);
        memset(endless, 'n', length);
        endless[length] = 0;
        return copy(endless, length + 1);
    }
    const char *path = paths[below(COUNT(paths))];
    return copy(path, strlen(path) + 1);
}

static uint64_t any_set(void) {
    uint64_t set = 0;
    for (int signals = below(4); signals > 0; signals--) set |= 1UL << (any_signal() - 1);
    return set;
}

static char *any_mask(void) { return COPY(uint64_t, any_set()); }
static char *any_mask_for_a_wait(void) { return COPY(uint64_t, any_set() | 1UL << (TICK - 1)); }
static long any_mask_length(void) { return one_in(16) ? ANY(0, 4, 9, 128) : 8; }

// Never null, which would mean for ever.
static char *no_time(void) {
    char *time = COPY(struct timespec, .tv_nsec = one_in(12) ? ANY(-1, SECOND) : 0);
    return time ?: (char *)1;
}

static char *any_vectors(long count) {
    struct iovec vectors[8];
    for (int i = 0; i < count; i++) {
        long length = any_length();
        vectors[i] = (struct iovec){bytes(length), wild && one_in(20) ? -1 : length};
    }
    return copy(vectors, count * sizeof *vectors);
}

// A socket's name in the abstract namespace or in the working directory.
static char *any_address(long *length) {
    struct sockaddr_un address = {AF_UNIX, "\0random"};
    address.sun_path[0] = ANY(0, 's');
    address.sun_path[1] = '0' + below(3);
    *length = one_in(8) ? ANY(0, 1, 3, sizeof address, sizeof address + 1, -1) : 9;
    char whole[sizeof address + 1] = "";
    return copy(memcpy(whole, &address, sizeof address), sizeof whole);
}

// A socket that is closed while it travels lives on until the kernel gets round to collecting it.
static int any_fd_to_pass(void) {
    struct stat status;
    int fd = any_fd();
    return fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode) ? CONSTANT_FD : fd;
}

static char *any_message_to_send(void) {
    struct {
        struct cmsghdr header;
        int fds[2];
    } rights = {{CMSG_LEN(ANY(4, 8, 8, 3)), SOL_SOCKET, SCM_RIGHTS}, {any_fd_to_pass(), any_fd_to_pass()}};
    struct msghdr message = {.msg_iovlen = below(4)};
    long name_length = 0;
    message.msg_iov = (void *)any_vectors(message.msg_iovlen);
    if (one_in(4)) message.msg_name = any_address(&name_length), message.msg_namelen = name_length;
    if (one_in(3)) message.msg_control = copy(&rights, sizeof rights), message.msg_controllen = sizeof rights;
    return copy(&message, sizeof message);
}

static char *any_message_to_receive(void) {
    struct msghdr message = {.msg_iovlen = below(4), .msg_flags = -1};
    message.msg_iov = (void *)any_vectors(message.msg_iovlen);
    if (one_in(2)) message.msg_name = room(message.msg_namelen = ANY(0, 1, 5, 110));
    if (one_in(2)) message.msg_control = room(message.msg_controllen = ANY(0, 15, 16, 20, 24, 64));
    return copy(&message, sizeof message);
}

static char *any_pages(long *length) {
    long first = below(WINDOW_PAGES), pages = 1 + below(WINDOW_PAGES - first < 4 ? WINDOW_PAGES - first : 4);
    *length = wild && one_in(6) ? 0 : pages * PAGE - ANY(0, 0, 1, 100);
    return WINDOW + first * PAGE + (wild && one_in(8));
}
