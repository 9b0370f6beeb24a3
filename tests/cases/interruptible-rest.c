// With FUSE's options, a server that gives a read or a close up if its caller is interrupted. With "exec" or "read", a program that
// meets that in this way, under ignored signals. With "exit", one whose children leave the close to their exits.
// With "continued", one whose child closes under SIGCONTs.
#define FUSE_USE_VERSION 31
#include "rain.h"
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>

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
    file->direct_io = 1;
    return is_spoilt ? -EIO : 0;
}

static int give(const char *path, char *bytes, size_t length, off_t offset, struct fuse_file_info *file) {
    return is_given_up(3) ? -EINTR : (*bytes = 'x', 1);
}

static int store(const char *path, struct fuse_file_info *file) {
    return strcmp(path, "/written") == 0 && is_given_up(200) ? (is_spoilt = 1, -EINTR) : 0;
}

static void *tick(void *unused) {
    while (usleep(100) == 0)
        continue;
    return NULL;
}

static int close_by_exec(void) {
    if (fork() == 0) {
        start_rain(100, 10000);
        open("mounted/written", O_WRONLY | O_CLOEXEC);
        _exit(execl("/bin/true", "true", NULL));
    }
    wait(NULL);
    int is_stored = open("mounted/file", O_RDONLY) >= 0;
    printf("the file was %s\n", is_stored ? "stored" : "not stored");
    return !is_stored;
}

static int close_by_exit(void) {
    int missed = 0;
    for (int round = 0; round < 10; round++) {
        pid_t child = fork();
        if (child == 0) _exit(open("mounted/written", O_WRONLY) < 0);
        if (poll(&(struct pollfd){syscall(SYS_pidfd_open, child, 0), POLLIN}, 1, -1) != 1) return 2;
        missed += waitpid(child, NULL, WNOHANG) != child;
    }
    int is_stored = open("mounted/file", O_RDONLY) >= 0;
    printf("the files were %s, and %d children could not be reaped yet\n", is_stored ? "stored" : "not stored", missed);
    return !is_stored || missed;
}

static int close_under_sigcont(void) {
    pid_t child = fork();
    if (child == 0) _exit(close(open("mounted/written", O_WRONLY)) != 0);
    int status;
    while (waitpid(child, &status, WNOHANG) == 0) kill(child, SIGCONT), usleep(20000);
    printf("the close %s\n", status ? "failed" : "succeeded");
    return status != 0;
}

static int read_beside_thread(void) {
    int file = open("mounted/file", O_RDONLY), failed = 0;
    start_rain(1000, 5000);
    if (file < 0 || pthread_create(&(pthread_t){0}, NULL, tick, NULL)) return 2;
    for (int round = 0; round < 200; round++) failed += read(file, &(char){0}, 1) != 1;
    printf("%d of 200 reads failed\n", failed);
    return failed != 0;
}

int main(int argc, char **argv) {
    if (argc == 2 && strcmp(argv[1], "continued") == 0) return close_under_sigcont();
    if (argc == 2 && strcmp(argv[1], "exit") == 0) return close_by_exit();
    if (argc == 2) return strcmp(argv[1], "exec") == 0 ? close_by_exec() : read_beside_thread();
    return fuse_main(argc, argv, (&(struct fuse_operations){.getattr = describe, .open = open_file, .read = give, .flush = store}), NULL);
}
