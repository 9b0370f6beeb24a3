// storing-server FILE: mounts a megabyte of `A` over that file. Asked whether that may be executed, it first pushes a `B`
// into the kernel's cache of it.
#define FUSE_USE_VERSION 31
#include <fcntl.h>
#include <fuse3/fuse_lowlevel.h>
#include <stdio.h>
#include <string.h>
#include <sys/mount.h>
#include <unistd.h>

#ifndef BYTES
#define BYTES (1 << 20)
#endif

static char bytes[BYTES];
static struct fuse_session *session;

static void tell_status(fuse_req_t request, fuse_ino_t file, struct fuse_file_info *opening) {
    fuse_reply_attr(request, &(struct stat){.st_ino = file, .st_mode = S_IFREG | 0444, .st_nlink = 1, .st_size = sizeof bytes}, 600);
}

static void open_file(fuse_req_t request, fuse_ino_t file, struct fuse_file_info *opening) {
    opening->keep_cache = 1;
    fuse_reply_open(request, opening);
}

static void read_file(fuse_req_t request, fuse_ino_t file, size_t length, off_t offset, struct fuse_file_info *opening) {
    fuse_reply_buf(request, bytes + offset, offset + length > sizeof bytes ? 0 : length);
}

static void store(fuse_req_t request, fuse_ino_t file, int mode) {
    if (mode == X_OK) {
        struct fuse_bufvec first = FUSE_BUFVEC_INIT(1);
        first.buf[0].mem = bytes, *bytes = 'B';
        fuse_lowlevel_notify_store(session, file, 0, &first, 0);
    }
    fuse_reply_err(request, 0);
}

int main(int count, char **words) {
    struct fuse_lowlevel_ops operations = {.getattr = tell_status, .open = open_file, .read = read_file, .access = store};
    char options[100], name[30];
    int device = open("/dev/fuse", O_RDWR);
    memset(bytes, 'A', sizeof bytes);
    sprintf(options, "fd=%d,rootmode=100000,user_id=0,group_id=0,allow_other", device);
    sprintf(name, "/dev/fd/%d", device);
    session = fuse_session_new(&(struct fuse_args)FUSE_ARGS_INIT(1, words), &operations, sizeof operations, NULL);
    return close(creat(words[1], 0644)) || mount("server", words[1], "fuse", 0, options) || fuse_session_mount(session, name) ||
           daemon(0, 0) || fuse_session_loop(session);
}
