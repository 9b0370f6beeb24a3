// As borrowed-stack, for a recvmmsg with a timeout.
//
// $ roam run
// $ roam run --on n1
//
// Waits for a message with the stack pointer at the end of a buffer. Another thread wakes it with an ignored signal, and then checks the buffer.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static char below[4096] __attribute__((aligned(16)));
static int ends[2];

static void *receive(void *unused) {
    static struct mmsghdr message;
    static struct timespec timeout = {1000, 0};
    long number = SYS_recvmmsg;
    __asm__ volatile("mov %%rsp, %%r12; mov %[top], %%rsp; xor %%r10, %%r10; mov %[timeout], %%r8; syscall; mov %%r12, %%rsp"
                     : "+a"(number)
                     : "D"((long)ends[0]), "S"(&message), "d"(1L), [timeout] "r"(&timeout), [top] "b"(below + sizeof below)
                     : "rcx", "r8", "r10", "r11", "r12", "memory");
    return NULL;
}

int main(void) {
    pthread_t receiver;
    memset(below, 'x', sizeof below);
    if (socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) || pthread_create(&receiver, NULL, receive, NULL)) return 2;
    usleep(200000);
    pthread_kill(receiver, SIGWINCH);
    usleep(200000);
    int changed = 0;
    for (size_t index = 0; index < sizeof below; index++) changed += below[index] != 'x';
    printf("%d bytes below the receiver's stack have changed\n", changed);
    return changed != 0;
}
