// With FUSE's options, a server that makes folders whose names are numbers, and stops waiting for its far end if the caller is interrupted.
// With a number, a program that makes folders from that one on while children end.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 5 };

static char exists[256] = {1};

static int describe(const char *path, struct stat *status, struct fuse_file_info *file) {
    *status = (struct stat){.st_mode = S_IFDIR | 0777};
    return exists[atoi(path + 1) & 255] ? 0 : -ENOENT;
}

static int make(const char *path, mode_t mode) {
    exists[atoi(path + 1) & 255] = 1;
    usleep(200000);
    return fuse_interrupted() ? -EINTR : 0;
}

int main(int count, char **words) {
    if (count != 2) return fuse_main(count, words, (&(struct fuse_operations){.getattr = describe, .mkdir = make}), NULL);
    int failed = 0;
    for (int round = 0; round < ROUNDS; round++) {
        char path[32];
        sprintf(path, "mounted/%d", atoi(words[1]) + round);
        if (fork() == 0) _exit(usleep(50000));
        failed += mkdir(path, 0777) != 0;
        wait(NULL);
    }
    printf("%d of %d new folders were refused\n", failed, ROUNDS);
    return failed != 0;
}
