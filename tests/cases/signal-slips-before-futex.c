// The same as before a `poll`, with a futex wait in its place.
#include <errno.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>
#include <time.h>

static int word;
#define poll(descriptors, count, ms) \
    (syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &(struct timespec){(ms) / 1000}) < 0 && errno == EINTR)
#include "signal-slips-before-poll.c"
