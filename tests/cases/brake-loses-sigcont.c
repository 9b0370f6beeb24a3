// The child keeps using fresh pages. For so many seconds its parent sends SIGCONT, and hears from the handler who the sender was.
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 8 << 20 };
static int senders[2];

static void tell_sender(int signal, siginfo_t *details, void *context) {
    (void)!write(senders[1], &details->si_pid, sizeof(pid_t));
}

int main(int count, char **words) {
    if (pipe(senders)) return 2;
    sigaction(SIGCONT, &(struct sigaction){.sa_sigaction = tell_sender, .sa_flags = SA_SIGINFO}, NULL);
    pid_t child = fork(), sender = getpid();
    if (!child) {
        char *pages = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (madvise(pages, BYTES, MADV_HUGEPAGE);; madvise(pages, BYTES, MADV_DONTNEED))
            for (int at = 0; at < BYTES; at += 4096) ((volatile char *)pages)[at] = 1;
    }
    int rounds = 0;
    for (long end = time(NULL) + atoi(words[1]); time(NULL) < end && sender == getpid(); rounds++) {
        usleep(1000 + rounds * 397 % 9000);
        kill(child, SIGCONT);
        sender = 0;
        if (poll(&(struct pollfd){senders[0], POLLIN}, 1, 30000) == 1) (void)!read(senders[0], &sender, sizeof sender);
    }
    kill(child, SIGKILL);
    printf("the last of %d signals %s\n", rounds, sender == getpid() ? "was right" : sender ? "named another sender" : "was lost");
    return sender != getpid();
}
