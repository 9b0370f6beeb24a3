// $ roam run --on n1
#include "../check.h"
#include "own-filter.h"

int main(int count, char **words) {
    if (count == 1) return exec_with_filter(words[0], SYS_access, SECCOMP_RET_ERRNO | EPERM), 2;
    int allowed = 0;
    for (int i = 0; i < 100; i++) compute(), allowed += syscall(SYS_access, "/etc/passwd", R_OK) == 0;
    if (allowed) return printf("%d of 100 forbidden calls succeeded\n", allowed), 1;
    return passed();
}
