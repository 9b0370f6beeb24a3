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

static char below[4096] __attribute__((aligned(16)));

static void *sleep_long(void *unused) {
    long number = SYS_nanosleep;
    __asm__ volatile("mov %%rsp, %%r12; mov %[top], %%rsp; syscall; mov %%r12, %%rsp"
                     : "+a"(number)
                     : "D"(&(struct timespec){1000, 0}), "S"(0L), [top] "b"(below + sizeof below)
                     : "rcx", "r11", "r12", "memory");
    return NULL;
}

int main(void) {
    pthread_t sleeper;
    memset(below, 'x', sizeof below);
    if (pthread_create(&sleeper, NULL, sleep_long, NULL)) return 2;
    usleep(200000);
    pthread_kill(sleeper, SIGWINCH);
    usleep(200000);
    int changed = 0;
    for (size_t index = 0; index < sizeof below; index++) changed += below[index] != 'x';
    printf("%d bytes below the sleeper's stack have changed\n", changed);
    return changed != 0;
}
