// A monitor at home keeps more and more files under /proc open. It got a seccomp filter for each, until Linux had room for no
// more, not even for one of its own.
//
// $ roam run --on n1
//
// A process that stays at home opens its stat again and again, with other calls in between, and then puts on a filter.
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { FILES = 300, CALLS_BETWEEN = 40, INSTRUCTIONS = 1000 };

int main(void) {
    // This keeps it at home.
    mlockall(MCL_FUTURE | MCL_ONFAULT);
    munlockall();
    for (int file = 0; file < FILES; file++) {
        if (open("/proc/self/stat", O_RDONLY) < 0) return 2;
        for (int turn = 0; turn < CALLS_BETWEEN; turn++) getppid();
    }
    struct sock_filter filter[INSTRUCTIONS];
    for (int index = 0; index < INSTRUCTIONS; index++) filter[index] = (struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int error = prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){INSTRUCTIONS, filter}) ? errno : 0;
    printf("with %d files open, a filter of its own gave: %s\n", FILES, strerror(error));
    return error != 0;
}
