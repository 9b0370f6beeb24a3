// Expected to fail.
// Known issue (answer, rare): The soft limit on CPU time rises with a SIGXCPU only at home, and not under a program's own seccomp filter, where `sigwait` can find that signal twice.
// Linux adds a second to the soft limit with each SIGXCPU.
// $ roam run --on n1
#include "../check.h"

int main(void) {
    struct rlimit limit = {1, 100};
    handle(SIGXCPU, count_signal, SA_RESTART);
    OK(setrlimit(RLIMIT_CPU, &limit));
    while (!handled) burn_cpu(50 * MS);
    OK(getrlimit(RLIMIT_CPU, &limit));
    printf("the soft limit is %lu s\n", limit.rlim_cur);
    return limit.rlim_cur < 2;
}
