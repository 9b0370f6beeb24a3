// Reads, writes, seeks and the calls that describe or resize a file.
#include "check.h"
#include <sys/sendfile.h>
#include <sys/vfs.h>

int main(void) {
    enter_scratch();
    umask(027);
    int fd = OK(open("file", O_RDWR | O_CREAT | O_EXCL, 0666));
    FAILS(open("file", O_RDWR | O_CREAT | O_EXCL, 0666), EEXIST);
    put(fd, "hello, ");
    EQ(writev(fd, (struct iovec[]){{"wide", 4}, {NULL, 0}, {" world", 6}}, 3), 10);
    EQ(pwrite(fd, "H", 1, 0), 1);
    EQ(lseek(fd, 0, SEEK_CUR), 17);

    char first[5] = "", rest[32];
    memset(rest, '#', sizeof rest);
    EQ(preadv(fd, (struct iovec[]){{first, 4}, {rest, sizeof rest}}, 2, 0), 17);
    TEXT_EQ(first, "Hell");
    EQ(memcmp(rest, "o, wide world###", 16), 0);

    int appender = OK(open("file", O_WRONLY | O_APPEND));
    OK(ftruncate(fd, 5));
    put(appender, "!");
    FAILS(read(appender, rest, 1), EBADF);
    OK(fsync(fd));
    OK(futimens(fd, (struct timespec[]){{1000, 1}, {2000, 2}}));
    struct stat status;
    OK(stat("file", &status));
    EQ(status.st_size, 6);
    EQ(status.st_mode, S_IFREG | 0640);
    EQ(ns_of_timespec(status.st_mtim), 2000 * SECOND + 2);
    OK(fchmod(fd, 0600));
    struct statx extended;
    OK(statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &extended));
    EQ(extended.stx_ino, status.st_ino);
    EQ(extended.stx_mode, S_IFREG | 0600);
    struct statfs system;
    OK(fstatfs(fd, &system));
    EQ(system.f_namelen, 255);

    int copy = OK(open("copy", O_RDWR | O_CREAT, 0600));
    off_t offset = 0;
    EQ(sendfile(copy, fd, &offset, 3), 3);
    EQ(copy_file_range(fd, &offset, copy, NULL, 100, 0), 3);
    EQ(offset, 6);
    OK(lseek(copy, 0, SEEK_SET));
    expect(copy, "Hello!");
    EQ(read(copy, rest, 1), 0);
    return passed();
}
