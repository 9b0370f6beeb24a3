// With FUSE's options, a server that gives a request up if its caller is interrupted. It refuses all opens once it has
// given up a close, or been sent a page at the wrong offset. Without, a program that writes its file under a rain of SIGWINCH.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define FILES 12
#define START 8192
#ifdef BY_RANGE
#define close(file) close_range(file, file, 0)
#endif

static volatile int is_spoilt;

static int is_given_up(int milliseconds) {
    usleep(milliseconds * 1000);
    return fuse_interrupted();
}

static int describe(const char *path, struct stat *status, struct fuse_file_info *file) {
    *status = (struct stat){.st_mode = (path[1] ? S_IFREG : S_IFDIR) | 0777};
    return 0;
}

static int open_file(const char *path, struct fuse_file_info *file) {
    return is_spoilt ? -EIO : 0;
}

static int take(const char *path, const char *bytes, size_t length, off_t offset, struct fuse_file_info *file) {
    is_spoilt |= *(const long *)bytes != offset;
    return is_given_up(1) ? -EINTR : length;
}

static int store(const char *path, struct fuse_file_info *file) {
    return is_given_up(30) ? (is_spoilt = 1, -EINTR) : 0;
}

int main(int argc, char **argv) {
    static long offsets[1 << 19];
    if (argc > 1)
        return fuse_main(argc, argv, (&(struct fuse_operations){.getattr = describe, .open = open_file, .write = take, .flush = store}), NULL);
    for (long at = 0; at < sizeof offsets / sizeof *offsets; at++)
        offsets[at] = START + at * sizeof *offsets;
    pid_t parent = getpid();
    if (fork() == 0) {
        close(1);
        while (kill(parent, SIGWINCH) == 0)
            usleep(15000);
        return 0;
    }
    for (int round = 0; round <= FILES; round++) {
        int file = open("mounted/file", O_WRONLY);
        if (file < 0)
            return printf("file %d was not stored\n", round), 1;
        if (pwrite(file, offsets, sizeof offsets, START) != sizeof offsets)
            return printf("a pwrite came up short\n"), 1;
        if (round % 2 && dup2(2, file) < 0 || close(file))
            return printf("a close failed\n"), 1;
    }
    printf("all %d files were stored\n", FILES);
    return 0;
}
