// fork, exec and exit from a thread that is not the first, and a first thread that ends before the others.
#include "check.h"

static pthread_t first;

static void *wait_for_ever(void *argument UNUSED) {
    while (true) pause();
    return NULL;
}

static void *fork_here(void *argument UNUSED) {
    return (void *)(long)status_of(IN_CHILD(move_point(), EQ(gettid(), getpid()), _exit(3)));
}

static void *exec_here(void *argument UNUSED) {
    OK(execl("/bin/sh", "sh", "-c", "exit 4", NULL));
    return NULL;
}

static void *exit_here(void *argument UNUSED) {
    move_point();
    _exit(5);
}

static void *outlive_first(void *argument UNUSED) {
    join(first);
    move_point();
    _exit(6);
}

int main(void) {
    start_thread(wait_for_ever, 0);
    EQ(join(start_thread(fork_here, 0)), W_EXITCODE(3, 0));
    EQ(status_of(IN_CHILD(start_thread(exec_here, 0), wait_for_ever(NULL))), W_EXITCODE(4, 0));
    EQ(status_of(IN_CHILD(start_thread(exit_here, 0), wait_for_ever(NULL))), W_EXITCODE(5, 0));
    pid_t child = IN_CHILD(first = pthread_self(), start_thread(outlive_first, 0), pthread_exit(NULL));
    EQ(status_of(child), W_EXITCODE(6, 0));
    return passed();
}
