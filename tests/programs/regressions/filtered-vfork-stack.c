// Expected to fail.
// Known issue (answer, rare): A vfork child born away with its own filter leaves `SS_DISABLE`.
// An exec leaves a signal stack's flags at 0, and only then is a `sigaltstack` of all zeros accepted. A vfork child passes
// that state on to its new program, also if it has put on a seccomp filter.
// $ roam run --on n1
#include "../check.h"
#include <linux/filter.h>
#include <linux/seccomp.h>

static void filter_and_exec(const char *self) {
    struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    OK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow}));
    OK(execl(self, self, "look", NULL));
}

int main(int count, char **words) {
    static char room[1 << 16];
    if (count == 1) {
        OK(sigaltstack(&(stack_t){room, 0, sizeof room}, NULL));
        OK(execl(words[0], words[0], "spawn", NULL));
    }
    if (strcmp(words[1], "look") == 0) return sigaltstack(&(stack_t){0}, NULL) != 0;
    pid_t child = vfork();
    if (child == 0) filter_and_exec(words[0]);
    if (status_of(child)) return puts("the new program had SS_DISABLE"), 1;
    return passed();
}
