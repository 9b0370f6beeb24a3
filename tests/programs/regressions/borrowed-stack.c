// As tiny-stack-waits, but another thread looks below the stack while the resumed call is still waiting.
//
// $ roam run
//
// Sleeps with the stack pointer at the end of a buffer. Another thread wakes it with an ignored signal, and then checks the buffer.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifndef SLEEPERS
#define SLEEPERS 1
#define WAKER SIGWINCH
#endif

static char below[SLEEPERS][4096] __attribute__((aligned(16)));

static void *sleep_long(void *top) {
    long number = SYS_nanosleep;
    __asm__ volatile("mov %%rsp, %%r12; mov %[top], %%rsp; syscall; mov %%r12, %%rsp"
                     : "+a"(number)
                     : "D"(&(struct timespec){1000, 0}), "S"(0L), [top] "b"(top)
                     : "rcx", "r11", "r12", "memory");
    return NULL;
}

int main(void) {
    pthread_t sleepers[SLEEPERS];
    memset(below, 'x', sizeof below);
    for (int at = 0; at < SLEEPERS; at++)
        if (pthread_create(&sleepers[at], NULL, sleep_long, below + at + 1)) return 2;
    usleep(200000);
    for (int at = 0; at < SLEEPERS; at++) pthread_kill(sleepers[at], WAKER);
    usleep(200000);
    int changed = 0;
    for (size_t index = 0; index < sizeof below; index++) changed += ((char *)below)[index] != 'x';
    printf("%d bytes below the sleeper's stack have changed\n", changed);
    return changed != 0;
}
