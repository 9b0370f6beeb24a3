// Each thread can enter seccomp's strict mode, and a forbidden call ends only that thread. The second to ask was refused.
//
// $ roam run
// $ roam run --on n1
//
// One thread after another enters strict mode, and makes a call that it forbids.
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { THREADS = 3 };

static volatile int entered, survived;

static void *enter(void *unused) {
    entered += prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT) == 0;
    syscall(SYS_getpid);
    survived++;
    return NULL;
}

int main(void) {
    pthread_t thread;
    for (int turn = 0; turn < THREADS; turn++)
        if (pthread_create(&thread, NULL, enter, NULL) || pthread_join(thread, NULL)) return 2;
    printf("of %d threads, %d entered strict mode and %d outlived a forbidden call\n", THREADS, entered, survived);
    return entered != THREADS || survived != 0;
}
