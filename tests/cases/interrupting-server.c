// `interrupting-server FOLDER` mounts a FUSE file system there, in which every name is a file of 2 MB whose byte N is N % 251. Those whose
// names begin with `d` bypass the page cache. A read takes 100 ms, and is given up with EINTR if its caller is woken meanwhile.
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BYTES = 2 << 20, MOST_WAITING = 256, VALID_SECONDS = 600 };

static int device, waiting_count;
static struct {
    uint64_t unique, offset, size;
} waiting[MOST_WAITING];

static void answer(uint64_t unique, int error, void *body, size_t len) {
    struct fuse_out_header header = {sizeof header + len, -error, unique};
    (void)!writev(device, (struct iovec[]){{&header, sizeof header}, {body, len}}, 2);
}

static void end_read(int at, int error) {
    static char bytes[BYTES];
    size_t len = 0;
    for (; !error && len < waiting[at].size && waiting[at].offset + len < BYTES; len++) bytes[len] = (waiting[at].offset + len) % 251;
    answer(waiting[at].unique, error, bytes, len);
    waiting[at] = waiting[--waiting_count];
}

static struct fuse_attr attributes(uint64_t node) {
    return (struct fuse_attr){.ino = node, .size = BYTES, .mode = node == FUSE_ROOT_ID ? S_IFDIR | 0555 : S_IFREG | 0444, .nlink = 1};
}

static void serve(struct fuse_in_header *request) {
    void *body = request + 1;
    struct fuse_read_in *asked = body;
    uint64_t unique = request->unique, node = request->nodeid;
#define ANSWER(type, ...) answer(unique, 0, &(struct type){__VA_ARGS__}, sizeof(struct type))
    switch (request->opcode) {
    case FUSE_INIT: return ANSWER(fuse_init_out, .major = 7, .minor = 31, .max_readahead = 128 << 10, .max_write = 4096);
    case FUSE_LOOKUP:
        node = 2 + 2 * atol((char *)body + 1) + (*(char *)body == 'd');
        return ANSWER(fuse_entry_out, .nodeid = node, .entry_valid = VALID_SECONDS, .attr_valid = VALID_SECONDS, .attr = attributes(node));
    case FUSE_GETATTR: return ANSWER(fuse_attr_out, .attr_valid = VALID_SECONDS, .attr = attributes(node));
    case FUSE_OPEN: return ANSWER(fuse_open_out, .open_flags = node % 2 ? FOPEN_DIRECT_IO : 0);
    case FUSE_READ:
        waiting[waiting_count++] = (typeof(*waiting)){unique, asked->offset, asked->size};
        if (waiting_count == MOST_WAITING) end_read(0, 0);
        return;
    case FUSE_INTERRUPT:
        for (int at = 0; at < waiting_count; at++)
            if (waiting[at].unique == ((struct fuse_interrupt_in *)body)->unique) end_read(at, EINTR);
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET: return;
    default: return answer(unique, ENOSYS, NULL, 0);
    }
}

int main(int count, char **words) {
    static uint64_t buffer[FUSE_MIN_READ_BUFFER];
    char options[80];
    device = open("/dev/fuse", O_RDWR);
    sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", device);
    if (mount("none", words[1], "fuse", 0, options) || daemon(1, 0)) return 2;
    for (;;) {
        if (poll(&(struct pollfd){device, POLLIN}, 1, waiting_count ? 100 : -1) == 0)
            while (waiting_count) end_read(0, 0);
        else if (read(device, buffer, sizeof buffer) > 0)
            serve((void *)buffer);
        else if (errno == ENODEV)
            return 0;
    }
}
