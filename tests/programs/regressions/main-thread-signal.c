// Linux gives a signal for a process to its main thread, unless that blocks it. So a sleep, a read or a wait there ends
// early, and Python runs its handlers at all only for that reason. If the signal comes during a move, another thread
// gets it, and the main one sleeps on.
//
// $ roam run --shuffle 20
//
// The main thread sleeps, and a second one computes. A child sends SIGALRM 300 times, and each time waits until the
// main thread has noticed. Linux gives a process's signal to the main thread unless that blocks it, and Python relies on it.
// Exits 0 if each signal woke the main thread.
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIGNALS = 300 };
static __thread int is_main;
static volatile int on_main, on_other;
static int handled[2];

static void note(int signal) {
    if (is_main)
        on_main++;
    else
        on_other++;
    (void)!write(handled[1], "", 1);
}

static void *compute(void *unused) {
    for (volatile unsigned long count = 0;; count++)
        ;
    return unused;
}

int main(void) {
    int over[2];
    pid_t parent = getpid();
    pthread_t thread;
    char byte;
    if (pipe(handled) || pipe(over))
        return 2;
    is_main = 1;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = note, .sa_flags = SA_NODEFER}, NULL);
    if (fork() == 0) {
        for (int count = 0; count < SIGNALS; count++) {
            usleep(30000 + count % 7 * 1000);
            kill(parent, SIGALRM);
            if (read(handled[0], &byte, 1) != 1)
                break;
        }
        _exit(0);
    }
    close(over[1]);
    pthread_create(&thread, NULL, compute, NULL);
    while (read(over[0], &byte, 1) < 0 && errno == EINTR)
        ;
    printf("%d of %d signals went to the other thread, and left the main one asleep\n", on_other, on_main + on_other);
    return on_other || on_main != SIGNALS;
}
