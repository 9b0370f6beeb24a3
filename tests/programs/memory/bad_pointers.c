// A bad pointer gives EFAULT just where the kernel would give it, and the call leaves nothing behind.
#include "check.h"

int main(void) {
    enter_scratch();
    char *good = map_anonymous(3 * PAGE), *none = good + PAGE, *read_only = good + 2 * PAGE;
    OK(mprotect(none, PAGE, PROT_NONE));
    OK(mprotect(read_only, PAGE, PROT_READ));
    int fd = create_filled("data", 3 * PAGE, 1);

    FAILS(syscall(SYS_openat, AT_FDCWD, none, O_RDONLY), EFAULT);
    FAILS(syscall(SYS_openat, AT_FDCWD, NULL, O_RDONLY), EFAULT);
    FAILS(syscall(SYS_fstat, fd, read_only), EFAULT);
    FAILS(syscall(SYS_fstat, 999, none), EBADF);
    FAILS(syscall(SYS_write, 999, none, 1), EBADF);
    FAILS(syscall(SYS_write, fd, none, 1), EFAULT);
    FAILS(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, none), EFAULT);
    FAILS(syscall(SYS_nanosleep, none, NULL), EFAULT);
    FAILS(syscall(SYS_nanosleep, none, good), EFAULT);
    FAILS(syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, none, good), EFAULT);
    FAILS(syscall(SYS_getrusage, RUSAGE_SELF, read_only), EFAULT);
    FAILS(syscall(SYS_times, read_only), EFAULT);
    FAILS(syscall(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, read_only), EFAULT);
    CHECK(is_zero(read_only, PAGE));
    FAILS(syscall(SYS_rt_sigaction, SIGSEGV, none, NULL, 8), EFAULT);
    FAILS(syscall(SYS_rt_sigaction, SIGUSR1, none, NULL, 8), EFAULT);
    FAILS(syscall(SYS_rt_sigprocmask, SIG_BLOCK, none, NULL, 8), EFAULT);
    FAILS(syscall(SYS_execve, "/bin/true", none, NULL), EFAULT);
    EQ(syscall(SYS_write, fd, NULL, 0), 0);

    // The processor cannot forbid reading a page that may be written.
    char *write_only = OK(mmap(NULL, PAGE, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    strcpy(write_only, "data");
    EQ(pwrite(fd, write_only, 5, 0), 5);
    OK(access(write_only, R_OK));

    int next = OK(dup(0));
    OK(close(next));
    FAILS(syscall(SYS_pipe2, none, 0), EFAULT);
    EQ(dup(0), next);
    return passed();
}
