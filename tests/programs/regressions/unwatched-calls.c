// As resized-window, for transfers that no filter showed: a long read of /dev/urandom, and a write to a pipe by a process that has a
// seccomp filter of its own. One ignored signal could make either come up short.
//
// $ roam run
//
// Each round has a new child, one thread of which is in a long call while another keeps changing its mask, and so looks for signals.
// The child gets one SIGWINCH.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 60 };

static char bytes[16 << 20];

static void *change_mask(void *unused) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR1);
    for (;;) pthread_sigmask(SIG_BLOCK, &set, NULL), pthread_sigmask(SIG_UNBLOCK, &set, NULL);
    return NULL;
}

static int transfer(int pipe, int is_write) {
    struct sock_fprog allow_all = {1, &(struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    if (is_write && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &allow_all))) return 2;
    int random = open("/dev/urandom", O_RDONLY);
    if (pthread_create(&(pthread_t){0}, NULL, change_mask, NULL) || write(pipe, "r", 1) != 1) return 2;
    return (is_write ? write(pipe, bytes, sizeof bytes) : read(random, bytes, sizeof bytes)) != sizeof bytes;
}

int main(void) {
    int wrong[2] = {0, 0};
    for (int round = 0; round < ROUNDS; round++) {
        int ends[2], status, is_write = round % 2;
        if (pipe(ends)) return 2;
        pid_t child = fork();
        if (child == 0) _exit(transfer(ends[1], is_write));
        close(ends[1]);
        if (read(ends[0], bytes, 1) != 1) return 2;
        usleep(10000);
        kill(child, SIGWINCH);
        usleep(5000);
        while (read(ends[0], bytes, sizeof bytes) > 0) continue;
        waitpid(child, &status, 0);
        wrong[is_write] += status != 0;
        close(ends[0]);
    }
    printf("of %d each, %d reads and %d writes came up short\n", ROUNDS / 2, wrong[0], wrong[1]);
    return wrong[0] || wrong[1];
}
