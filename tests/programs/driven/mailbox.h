// A deputy's segment, as in `roam_stub::layout`.
#pragma once

#include "check.h"
#include <linux/futex.h>

#define CODE 0x6a0000000000
enum { MAILBOXES = PAGE + 128, SEGMENT_BYTES = 642 * PAGE, EMPTY = 0, POSTED = 1, DONE = 2 };

typedef struct {
    atomic_uint state;
    long number, arguments[6], result;
} Mailbox;

// Only root can.
static inline char *map_segment(pid_t deputy) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/map_files/%lx-%lx", deputy, CODE, CODE + SEGMENT_BYTES);
    return OK(mmap(NULL, SEGMENT_BYTES, READ_WRITE, MAP_SHARED, OK(open(path, O_RDWR)), 0));
}
