// A program that handles no signal never sees EINTR. Under roam, even with no move at all, the SIGCHLD that it ignores
// by default makes epoll_wait fail with it.
//
// $ roam run
// $ roam run --on n1
//
// For 3 s, four threads each start a child and then nap for 1 ms in epoll_wait, on an empty set. No signal is handled.
// Exits 0 if no epoll_wait fails.
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>

static atomic_int waits, failures, last_error;

static void *work(void *unused) {
    struct epoll_event event;
    for (int set = epoll_create1(0);; waits++) {
        pid_t child = fork();
        if (child == 0)
            _exit(0);
        if (epoll_wait(set, &event, 1, 1) < 0) {
            last_error = errno;
            failures++;
        }
        waitpid(child, NULL, 0);
    }
    return unused;
}

int main(void) {
    pthread_t thread;
    for (int count = 0; count < 4; count++)
        pthread_create(&thread, NULL, work, NULL);
    sleep(3);
    int failed = failures;
    dprintf(STDOUT_FILENO, "%d of %d waits failed (errno %d)\n", failed, waits, last_error);
    _exit(failed || !waits);
}
