// A signal that was ignored when it was sent does not reach a handler that another thread sets just afterwards.
//
// $ roam run
// $ roam run --on n1
// $ roam run --shuffle 20
//
// One thread sends the sleeping first one a SIGWINCH, which is ignored, and then sets a handler for it.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ROUNDS = 100 };

static volatile sig_atomic_t handled;

static void count(int number) { handled++; }

static void *send_and_set(void *ends) {
    // The first thread blocks all signals until it has made this one, and Linux keeps those that are blocked.
    if (read(*(int *)ends, &(char){0}, 1) != 1) _exit(2);
    for (int round = 0; round < ROUNDS; round++) {
        signal(SIGWINCH, SIG_DFL);
        syscall(SYS_tgkill, getpid(), getpid(), SIGWINCH);
        signal(SIGWINCH, count);
        usleep(2000);
    }
    return NULL;
}

int main(void) {
    pthread_t sender;
    int ends[2];
    if (pipe(ends) || pthread_create(&sender, NULL, send_and_set, ends) || write(ends[1], "x", 1) != 1) return 2;
    pthread_join(sender, NULL);
    printf("%d of %d ignored signals were handled\n", handled, ROUNDS);
    return handled != 0;
}
