// Asks for an untraced child in its own memory, and says whether that is traced. With an argument, a listener lets each `clone` through.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static char stack[1 << 16] __attribute__((aligned(16)));
static volatile int listener = -1, is_traced;

static void *let_through(void *unused) {
    while (listener < 0) usleep(1000);
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
    }
    return NULL;
}

static void overrule(void) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    pthread_t thread;
    pthread_create(&thread, NULL, let_through, NULL);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, code});
    if (listener < 0) _exit(2);
}

static int child(void *unused) {
    is_traced = ptrace(PTRACE_TRACEME, 0, 0, 0) != 0 && errno == EPERM;
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 1) overrule();
    int outcome = -1;
    waitpid(clone(child, stack + sizeof stack, CLONE_VM | CLONE_UNTRACED | SIGCHLD, NULL), &outcome, 0);
    if (outcome != 0) return 2;
    puts(is_traced ? "traced" : "untraced");
    return 0;
}
