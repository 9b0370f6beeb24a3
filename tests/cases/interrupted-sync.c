// With FUSE's options, a server that gives an `fsync` up if its caller is interrupted, and then fails all later ones.
// Without, a program that syncs while children end.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 10 };

static int describe(const char *path, struct stat *status, struct fuse_file_info *file) {
    *status = (struct stat){.st_mode = (path[1] ? S_IFREG : S_IFDIR) | 0777};
    return 0;
}

static int store(const char *path, int is_data_only, struct fuse_file_info *file) {
    static int is_spoilt;
    usleep(200000);
    return is_spoilt ? -EIO : (is_spoilt = fuse_interrupted()) ? -EINTR : 0;
}

int main(int count, char **words) {
    if (count > 1) return fuse_main(count, words, (&(struct fuse_operations){.getattr = describe, .fsync = store}), NULL);
    int file = open("mounted/file", O_WRONLY), failed = 0;
    for (int round = 0; round < ROUNDS; round++) {
        if (fork() == 0) _exit(usleep(50000));
        failed += fsync(file) != 0;
        wait(NULL);
    }
    printf("%d of %d syncs failed\n", failed, ROUNDS);
    return failed != 0;
}
