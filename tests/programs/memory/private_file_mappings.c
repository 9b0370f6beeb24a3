// A private mapping keeps its own changes and its file behind them, even once the file has no name or descriptor.
#include "check.h"

static sigjmp_buf faulted;

static void on_bus_error(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { siglongjmp(faulted, 1); }

static void check_mapping(bool deleted) {
    static char contents[4 * PAGE + 100];
    fill(contents, sizeof contents, 1 + deleted);
    int fd = create_filled("data", sizeof contents, 1 + deleted);
    char *map = OK(mmap(NULL, 5 * PAGE, READ_WRITE, MAP_PRIVATE, fd, PAGE));
    OK(close(fd));
    if (deleted) {
        OK(unlink("data"));
        OK(close(create_filled("data", sizeof contents, 99)));
    }
    fill(map, PAGE, 7);
    memset(map + PAGE, 0, PAGE);
    move_point();

    CHECK(is_filled(map, PAGE, 7) && is_zero(map + PAGE, PAGE));
    EQ(memcmp(map + 2 * PAGE, contents + 3 * PAGE, PAGE + 100), 0);
    CHECK(is_zero(map + 3 * PAGE + 100, PAGE - 100));

    OK(madvise(map, 2 * PAGE, MADV_DONTNEED));
    EQ(memcmp(map, contents + PAGE, PAGE), 0);
    move_point();
    EQ(memcmp(map, contents + PAGE, 2 * PAGE), 0);
    OK(munmap(map, 5 * PAGE));
}

int main(void) {
    enter_scratch();
    handle(SIGBUS, on_bus_error, 0);
    check_mapping(false);
    check_mapping(true);

    int write_only = OK(open("data", O_WRONLY)), ends[2];
    OK(pipe(ends));
    FAILS(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, write_only, 0), EACCES);
    FAILS(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, ends[0], 0), ENODEV);
    FAILS(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, 999, 0), EBADF);
    char *zeros = OK(mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE, OK(open("/dev/zero", O_RDONLY)), 0));
    zeros[0] = 1;
    move_point();
    CHECK(zeros[0] == 1 && is_zero(zeros + 1, PAGE - 1));

    // Last, because roam may take the process home for it.
    volatile char *beyond = OK(mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE, create_filled("short", 100, 1), 0));
    if (!sigsetjmp(faulted, 1)) FAIL("read %d beyond the file's end", beyond[PAGE]);
    return passed();
}
