// A buffer that is only partly there gives a short count, and the call consumes nothing that it did not deliver.
#include "check.h"

int main(void) {
    enter_scratch();
    char *good = map_anonymous(3 * PAGE), *none = good + PAGE, *read_only = good + 2 * PAGE;
    OK(mprotect(none, PAGE, PROT_NONE));
    OK(mprotect(read_only, PAGE, PROT_READ));
    int fd = create_filled("data", 3 * PAGE, 1), ends[2];

    FAILS(syscall(SYS_read, fd, read_only, 10), EFAULT);
    EQ(lseek(fd, 0, SEEK_CUR), 0);
    EQ(syscall(SYS_read, fd, good, 2 * PAGE), PAGE);
    EQ(lseek(fd, 0, SEEK_CUR), PAGE);
    CHECK(is_filled(good, PAGE, 1));
    EQ(syscall(SYS_write, fd, good, 2 * PAGE), PAGE);

    // Only the bytes that a call really fills need be there.
    OK(pipe(ends));
    put(ends[1], "abc");
    FAILS(syscall(SYS_read, ends[0], none, 3), EFAULT);
    EQ(syscall(SYS_read, ends[0], none - 3, MB), 3);
    EQ(memcmp(none - 3, "abc", 3), 0);

    OK(close(OK(open(strcpy(none - 5, "data"), O_RDONLY))));
    none[-1] = 'x';
    FAILS(open(none - 5, O_RDONLY), EFAULT);
    memset(good, 'x', PAGE);
    FAILS(open(good, O_RDONLY), ENAMETOOLONG);

    FAILS(syscall(SYS_readv, fd, none, 1), EFAULT);
    FAILS(syscall(SYS_readv, fd, good, 1025), EINVAL);
    return passed();
}
