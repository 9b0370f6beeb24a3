// `count_flushes FOLDER` mounts a FUSE file system there, in which every name is an empty file, and prints a line at each
// close of one.
#include "check.h"
#include <linux/fuse.h>
#include <sys/mount.h>

static int device;

static void answer(uint64_t unique, int error, void *body, size_t len) {
    struct fuse_out_header header = {sizeof header + len, -error, unique};
    OK(writev(device, (struct iovec[]){{&header, sizeof header}, {body, len}}, 2));
}

int main(int argc, char **argv) {
    EQ(argc, 2);
    char options[80];
    static uint64_t buffer[FUSE_MIN_READ_BUFFER];
    device = OK(open("/dev/fuse", O_RDWR));
    sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0", device);
    OK(mount("none", argv[1], "fuse", 0, options));
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (struct fuse_in_header *request = (void *)buffer; read(device, buffer, sizeof buffer) > 0;) {
        struct fuse_init_out version = {.major = 7, .minor = 31, .max_write = PAGE};
        struct fuse_entry_out file = {.nodeid = 2, .attr = {.ino = 2, .mode = S_IFREG | 0444, .nlink = 1}};
        if (request->opcode == FUSE_GETATTR && request->nodeid == FUSE_ROOT_ID) file.attr.mode = S_IFDIR | 0555;
        switch (request->opcode) {
        case FUSE_INIT: answer(request->unique, 0, &version, sizeof version); break;
        case FUSE_LOOKUP: answer(request->unique, 0, &file, sizeof file); break;
        case FUSE_GETATTR:
            answer(request->unique, 0, &(struct fuse_attr_out){.attr = file.attr}, sizeof(struct fuse_attr_out));
            break;
        case FUSE_OPEN: answer(request->unique, 0, &(struct fuse_open_out){0}, sizeof(struct fuse_open_out)); break;
        case FUSE_FLUSH: put(STDOUT_FILENO, "closed\n"), answer(request->unique, 0, NULL, 0); break;
        case FUSE_FORGET:
        case FUSE_BATCH_FORGET:
        case FUSE_INTERRUPT: break;
        default: answer(request->unique, ENOSYS, NULL, 0);
        }
    }
}
