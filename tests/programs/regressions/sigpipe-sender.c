// The SIGPIPE of a write names the writer's own process as its sender. But that of a write which the keeper had taken over named the keeper.
//
// $ roam run
// $ roam run --on n1
//
// One thread writes to a pipe. Another closes the descriptor, wakes it in vain, reads a part and closes the other end.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static char sent[1 << 20], got[4096];
static int ends[2];
static siginfo_t seen;

static void handle(int signal, siginfo_t *info, void *context) {
    seen = *info;
}

static void *send_all(void *unused) {
    return (void *)write(ends[1], sent, sizeof sent);
}

int main(void) {
    pthread_t writer;
    sigaction(SIGPIPE, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, NULL);
    if (pipe(ends) || pthread_create(&writer, NULL, send_all, NULL)) return 2;
    poll(&(struct pollfd){ends[0], POLLIN}, 1, -1);
    close(ends[1]);
    pthread_kill(writer, SIGWINCH);
    for (int count = 0; count < 64; count++)
        if (read(ends[0], got, sizeof got) <= 0) return 2;
    close(ends[0]);
    pthread_join(writer, NULL);
    int is_own = seen.si_pid == getpid() && seen.si_uid == getuid();
    printf("signal %d had code %d and came from %s\n", seen.si_signo, seen.si_code, is_own ? "the writer" : "another");
    return seen.si_signo != SIGPIPE || seen.si_code != SI_USER || seen.si_errno != 0 || !is_own;
}
