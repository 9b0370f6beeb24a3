// A main thread that waits for SIGTERM in sigwait, while other threads run children, should sleep until SIGTERM comes.
// Under roam, even with no move at all, ignored signals make sigwait fail with 514, which is private to the kernel.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 20
//
// For 3 s, the main thread waits for a SIGTERM that nobody sends, while three others run children. No signal is
// handled: SIGCHLD and SIGWINCH are ignored by default. Exits 0 if sigwait never returns.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static atomic_int children, returns, last_error;

static void *work(void *unused) {
    for (;; children++) {
        pid_t child = fork();
        if (child == 0)
            _exit(kill(getppid(), SIGWINCH));
        waitpid(child, NULL, 0);
    }
    return unused;
}

static void *report(void *unused) {
    sleep(3);
    int returned = returns;
    dprintf(STDOUT_FILENO, "sigwait returned %d times in %d children (error %d)\n", returned, children, last_error);
    _exit(returned || !children);
    return unused;
}

int main(void) {
    sigset_t wanted;
    sigemptyset(&wanted);
    sigaddset(&wanted, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &wanted, NULL);
    pthread_t thread;
    pthread_create(&thread, NULL, report, NULL);
    for (int count = 0; count < 3; count++)
        pthread_create(&thread, NULL, work, NULL);
    for (int signal;; returns++)
        last_error = sigwait(&wanted, &signal);
}
