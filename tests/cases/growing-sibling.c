// Says its PID. Once the file `go` exists, its second thread takes 500 MB. The first ends the process 30 ms after a SIGTERM.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { BYTES = 500 << 20, PAGE = 4096 };

static void on_request(int signal) {}

static void *grow(void *memory) {
    while (access("go", F_OK))
        usleep(50000);
    for (size_t at = 0; at < BYTES; at += PAGE) {
        ((volatile char *)memory)[at] = 1;
        for (volatile int step = 0; step < 10000; step++) {
        }
    }
    return NULL;
}

int main(void) {
    void *memory = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(memory, BYTES, MADV_NOHUGEPAGE);
    signal(SIGTERM, on_request);
    sigset_t all, none;
    sigfillset(&all);
    sigprocmask(SIG_SETMASK, &all, &none);
    pthread_create(&(pthread_t){0}, NULL, grow, memory);
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    sigsuspend(&none);
    usleep(30000);
    return 0;
}
