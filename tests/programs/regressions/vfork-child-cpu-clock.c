// $ roam run --on n1
#include "../check.h"

int main(void) {
    static struct timespec childs;
    burn_cpu(500 * MS);
    pid_t child = vfork();
    if (child == 0) _exit(syscall(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &childs) != 0);
    reap(OK(child));
    if (ns_of_timespec(childs) > 400 * MS) return printf("the newborn had used %ld ms\n", ns_of_timespec(childs) / MS), 1;
    return passed();
}
