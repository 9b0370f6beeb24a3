// `file_server EXPORT FOLDER` shows the files in EXPORT at FOLDER, read-only, through FUSE. Like an NFS server that
// squashes root, it opens a file only for its owner, unless all may read it. While the file `hang` exists it answers
// nothing, and while `hang-reads` exists, no read. It prints `hanging` for each request that it leaves waiting.
#include "check.h"
#include <linux/fuse.h>
#include <sys/mount.h>

static int device, export;
// By node ID.
static struct {
    char name[64];
    int fd;
} nodes[64];

static void answer(uint64_t unique, int error, void *body, size_t len) {
    struct fuse_out_header header = {sizeof header + len, -error, unique};
    // Its asker may have gone.
    (void)!writev(device, (struct iovec[]){{&header, sizeof header}, {body, len}}, 2);
}

static struct fuse_attr attributes(uint64_t node) {
    struct stat s;
    OK(fstat(nodes[node].fd, &s));
    return (struct fuse_attr){
        .ino = node, .size = s.st_size, .mtime = s.st_mtime, .ctime = s.st_ctime, .mode = s.st_mode, .nlink = 1, .uid = s.st_uid};
}

static void look_up(struct fuse_in_header *request, const char *name) {
    uint64_t node = FUSE_ROOT_ID + 1;
    while (*nodes[node].name && strcmp(nodes[node].name, name)) node++;
    if (!*nodes[node].name && (nodes[node].fd = openat(export, name, O_RDONLY)) < 0)
        return answer(request->unique, ENOENT, NULL, 0);
    snprintf(nodes[node].name, sizeof nodes[node].name, "%.63s", name);
    struct fuse_entry_out entry = {.nodeid = node, .attr = attributes(node)};
    answer(request->unique, 0, &entry, sizeof entry);
}

static void serve(struct fuse_in_header *request) {
    static char bytes[MB];
    struct fuse_read_in *asked = (void *)(request + 1);
    struct fuse_attr_out status = {.attr = attributes(request->nodeid ?: FUSE_ROOT_ID)};
    struct fuse_init_out version = {.major = 7, .minor = 31, .max_write = PAGE, .max_background = 64};
    bool may_open = request->uid == status.attr.uid || status.attr.mode & S_IROTH;
    switch (request->opcode) {
    case FUSE_INIT: return answer(request->unique, 0, &version, sizeof version);
    case FUSE_LOOKUP: return look_up(request, (char *)(request + 1));
    case FUSE_GETATTR: return answer(request->unique, 0, &status, sizeof status);
    case FUSE_OPEN:
        if (!may_open) return answer(request->unique, EACCES, NULL, 0);
        return answer(request->unique, 0, &(struct fuse_open_out){0}, sizeof(struct fuse_open_out));
    case FUSE_READ:
        return answer(request->unique, 0, bytes, OK(pread(nodes[request->nodeid].fd, bytes, asked->size, asked->offset)));
    case FUSE_FLUSH:
    case FUSE_RELEASE: return answer(request->unique, 0, NULL, 0);
    default: return answer(request->unique, ENOSYS, NULL, 0);
    }
}

static bool hangs(struct fuse_in_header *request) {
    return access("hang", F_OK) == 0 || (request->opcode == FUSE_READ && access("hang-reads", F_OK) == 0);
}

int main(int argc, char **argv) {
    EQ(argc, 3);
    char options[80];
    static uint64_t buffer[FUSE_MIN_READ_BUFFER];
    nodes[FUSE_ROOT_ID].fd = export = OK(open(argv[1], O_RDONLY));
    device = OK(open("/dev/fuse", O_RDWR));
    sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", device);
    OK(mount("none", argv[2], "fuse", 0, options));
    signal(SIGCHLD, SIG_IGN);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (struct fuse_in_header *request = (void *)buffer; read(device, buffer, sizeof buffer) > 0;) {
        uint32_t opcode = request->opcode;
        if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET || opcode == FUSE_INTERRUPT) continue;
        if (opcode == FUSE_LOOKUP || !hangs(request)) {
            // Only this process may add nodes.
            while (hangs(request)) sleep_for(20 * MS);
            serve(request);
            continue;
        }
        put(STDOUT_FILENO, "hanging\n");
        IN_CHILD(while (hangs(request)) sleep_for(20 * MS); serve(request));
    }
}
