// As tiny-stack, for a wait with a timeout, one that an ignored signal wakes, and `shmat`. Each left roam's data below the stack.
//
// $ roam run
// $ roam run --on n1
//
// Makes calls with the stack pointer at the end of a buffer, which no system call looks at, and then checks the buffer.
#include <linux/futex.h>
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static char below[4096] __attribute__((aligned(16)));

// Returns how many bytes of the buffer the call has changed.
static int changed_by(long number, long first, long second, long third, const void *fourth) {
    memset(below, 'x', sizeof below);
    register const void *r10 __asm__("r10") = fourth;
    __asm__ volatile("mov %%rsp, %%r12; mov %[top], %%rsp; syscall; mov %%r12, %%rsp"
                     : "+a"(number)
                     : "D"(first), "S"(second), "d"(third), "r"(r10), [top] "b"(below + sizeof below)
                     : "rcx", "r11", "r12", "memory");
    int changed = 0;
    for (size_t index = 0; index < sizeof below; index++) changed += below[index] != 'x';
    return changed;
}

int main(void) {
    static int word;
    int waiting = changed_by(SYS_futex, (long)&word, FUTEX_WAIT_PRIVATE, 0, &(struct timespec){0, 100000000});
    if (fork() == 0) _exit(usleep(200000));
    int sleeping = changed_by(SYS_nanosleep, (long)&(struct timespec){1, 0}, 0, 0, NULL);
    wait(NULL);
    int segment = shmget(IPC_PRIVATE, 4096, 0600);
    if (segment < 0) return 2;
    int attaching = changed_by(SYS_shmat, segment, 0, 0, NULL);
    shmctl(segment, IPC_RMID, NULL);
    printf("bytes changed by futex: %d, nanosleep: %d, shmat: %d\n", waiting, sleeping, attaching);
    return waiting || sleeping || attaching;
}
