// A call that its host answers takes a buffer that begins in private memory and ends in a shared mapping.
// $ roam run --on n1
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <unistd.h>

static int succeeds(int call, void *buffer) {
    switch (call) {
    case 0: return getrandom(buffer, 32, 0) == 32;
    case 1: return getitimer(ITIMER_PROF, buffer) == 0;
    case 2: return setitimer(ITIMER_PROF, buffer, NULL) == 0;
    case 3: return sigaltstack(NULL, buffer) == 0;
    default: return times(buffer) != -1;
    }
}

int main(void) {
    char *pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mmap(pages + 4096, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) return 2;
    int failures = 0, status;
    // Each in a child of its own, since it may bring its process home.
    for (int call = 0; call < 5; call++) {
        if (fork() == 0) _exit(!succeeds(call, pages + 4096 - 8));
        if (wait(&status) < 0 || status != 0) failures++, printf("call %d failed\n", call);
    }
    return failures != 0;
}
