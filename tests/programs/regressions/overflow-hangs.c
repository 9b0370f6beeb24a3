// A thread that overflows its stack, so that there is no room for its SIGSEGV handler, ends the process at once. Away, if
// the handler has SA_NODEFER (Python's faulthandler, which pytest turns on), home and the host pass the fault to and fro
// for ever: the process never ends, and its parent waits.
//
// $ roam run
// $ roam run --on n1
//
// A child runs out of stack. It has a handler for SIGSEGV with SA_NODEFER, as Python's faulthandler and many crash reporters
// do, but no signal stack on that thread. The kernel finds no room for the handler's frame, and ends it by SIGSEGV.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static void report_crash(int signal) { _exit(70); }

static int descend(volatile int depth) {
    volatile char frame[256];
    frame[0] = depth;
    return depth < 0 ? 0 : descend(depth + 1) + frame[0];
}

static void *overflow(void *unused) { return (void *)(long)descend(0); }

int main(void) {
    pid_t child = fork();
    if (child == 0) {
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        sigaction(SIGSEGV, &(struct sigaction){.sa_handler = report_crash, .sa_flags = SA_NODEFER | SA_ONSTACK}, NULL);
        pthread_t thread;
        pthread_create(&thread, NULL, overflow, NULL);
        pthread_join(thread, NULL);
        _exit(0);
    }
    int status;
    for (int tenths = 0; tenths < 200; tenths++, usleep(100000)) {
        if (waitpid(child, &status, WNOHANG) != child) continue;
        printf("the child that overflowed its stack ended with wait status %d\n", status);
        return !(WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
    }
    kill(child, SIGKILL);
    puts("the child that overflowed its stack was still there after 20 s");
    return 1;
}
