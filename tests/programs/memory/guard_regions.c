// Guard regions, which glibc 2.42 puts below each thread's stack, come and go as they do natively, and calls stop at them.
#include "check.h"

enum { INSTALL = 102, REMOVE = 103, PAGES = 1024 };

static sigjmp_buf after_fault;
static void on_fault(int signal UNUSED, siginfo_t *info, void *context UNUSED) { siglongjmp(after_fault, info->si_code); }

static bool is_guard(volatile char *page) {
    int code = sigsetjmp(after_fault, 1);
    if (code == 0) (void)*page;
    CHECK(code == 0 || code == SEGV_MAPERR);
    return code != 0;
}

int main(void) {
    char *area = map_anonymous(PAGES * PAGE), *untouched = map_anonymous(2 * PAGE), *last = area + (PAGES - 1) * PAGE;
    fill(area, PAGES * PAGE, 1);
    handle(SIGSEGV, on_fault, 0);
    if (madvise(area + 300 * PAGE, 2 * PAGE, INSTALL) != 0) {
        EQ(errno, EINVAL); // before Linux 6.13
        return passed();
    }
    OK(madvise(untouched, PAGE, INSTALL));
    move_point();
    CHECK(is_filled(area, 300 * PAGE, 1) && is_guard(area + 300 * PAGE) && is_guard(area + 301 * PAGE));
    CHECK(!is_guard(area + 302 * PAGE) && is_guard(untouched) && !is_guard(untouched + PAGE));

    // A call consumes nothing that it cannot deliver.
    int ends[2];
    OK(pipe(ends));
    put(ends[1], "abc");
    FAILS(read(ends[0], untouched, 3), EFAULT);
    FAILS(write(ends[1], untouched, 3), EFAULT);
    expect(ends[0], "abc");

    // The later children share the rest of the memory by way of a template.
    for (long child = 0; child < 3; child++)
        reap(IN_CHILD({
            OK(madvise(area + (400 + child) * PAGE, PAGE, INSTALL));
            move_point();
            for (long page = 0; page < 3; page++) EQ(is_guard(area + (400 + page) * PAGE), page == child);
            CHECK(is_guard(area + 300 * PAGE) && is_filled(area, 299 * PAGE, 1));
        }));

    OK(madvise(area + 300 * PAGE, PAGE, REMOVE));
    OK(madvise(last, PAGE, INSTALL));
    for (int turn = 0; turn < 3; turn++) {
        move_point();
        CHECK(is_zero(area + 300 * PAGE, PAGE) && is_guard(area + 301 * PAGE) && is_guard(last));
    }
    area = OK(mremap(area, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map_anonymous(PAGES * PAGE)));
    move_point();
    CHECK(is_filled(area, 299 * PAGE, 1) && is_guard(area + 301 * PAGE));
    EQ(read(OK(open("/dev/zero", O_RDONLY)), area + 300 * PAGE, 2 * PAGE), PAGE);

    // Those in a file keep the process at home for as long as they last.
    char *file = OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, OK(open("/bin/true", O_RDONLY)), 0));
    if (madvise(file, PAGE, INSTALL) == 0) {
        move_point();
        CHECK(is_guard(file));
        OK(madvise(file, PAGE, REMOVE));
    }
    move_point();
    CHECK(memcmp(file, "\177ELF", 4) == 0);
    return passed();
}
