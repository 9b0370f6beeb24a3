// A process whose SIGSEGV handler finds no room on the stack dies of SIGSEGV. Away, if the handler has SA_NODEFER, the signal
// is delivered again and again instead, and the process never ends.
//
// $ roam run
// $ roam run --on n1
//
// Handles SIGSEGV with the flags of Python's faulthandler, and then overflows the stack of a thread that has no signal
// stack. There is no room for the handler, so the kernel ends the process by SIGSEGV. Its parent exits 0 if it sees that.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PATIENCE_SECONDS = 30 };

static void handle(int signal) { _exit(signal); }

static void *recurse(void *depth) {
    volatile char frame[500] = {0};
    return depth == (void *)-1 ? NULL : (char *)recurse((char *)depth + 1) + frame[0];
}

int main(void) {
    pid_t child = fork();
    if (child == 0) {
        pthread_t thread;
        sigaction(SIGSEGV, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_NODEFER | SA_ONSTACK}, NULL);
        pthread_create(&thread, NULL, recurse, NULL);
        _exit(pthread_join(thread, NULL));
    }
    int status;
    for (int tenths = 0; waitpid(child, &status, WNOHANG) == 0; tenths++, usleep(100000))
        if (tenths == 10 * PATIENCE_SECONDS) {
            printf("the child had not ended %d s after its stack overflowed\n", PATIENCE_SECONDS);
            kill(child, SIGKILL);
            return 1;
        }
    printf("the child ended with status %#x\n", status);
    return !WIFSIGNALED(status) || WTERMSIG(status) != SIGSEGV;
}
