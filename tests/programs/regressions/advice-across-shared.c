// $ roam run --on n1
#include "../check.h"

int main(void) {
    char *area = map_anonymous(2 * PAGE);
    volatile char *shared = OK(mmap(area + PAGE, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    OK(madvise(area + PAGE, PAGE, MADV_DONTFORK));
    burn_cpu(1500 * MS);
    OK(madvise(area, 2 * PAGE, MADV_DOFORK));
    pid_t child = IN_CHILD(_exit(*shared));
    // A return that fails is tried for 20 s, after which the child ends by SIGPWR.
    int ended = OK(syscall(SYS_pidfd_open, child, 0));
    if (!poll(&(struct pollfd){ended, POLLIN, 0}, 1, 8000)) return end_child(child), puts("the child stands still"), 1;
    int status = status_of(child);
    if (status) return printf("the child ended with status %#x\n", status), 1;
    return passed();
}
