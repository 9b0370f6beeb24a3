// The program never makes that call.
// $ roam run --shuffle 0
#include "../check.h"
#include "own-filter.h"

int main(int count, char **words) {
    if (count > 1) {
        for (int i = 0; i < 8; i++) move_point(), compute();
        return 0;
    }
    int status = status_of(IN_CHILD(exec_with_filter(words[0], SYS_membarrier, SECCOMP_RET_KILL_PROCESS), _exit(2)));
    if (status) return printf("the filtered program ended with status %#x\n", status), 1;
    return passed();
}
