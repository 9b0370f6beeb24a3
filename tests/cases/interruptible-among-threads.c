// Threads open and close the file of interruptible-close's server under ignored signals, while another keeps changing its mask.
// The first thread blocks nothing once they come, so natively they are dropped as they are sent.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { CLOSERS = 4, ROUNDS = 50 };

static void *change_mask(void *unused) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGWINCH);
    for (int turn = 0;; turn++) pthread_sigmask(turn % 2 ? SIG_BLOCK : SIG_UNBLOCK, &signals, NULL);
    return NULL;
}

static void *close_files(void *unused) {
    for (int round = 0; round < ROUNDS; round++) close(open("mounted/file", O_WRONLY));
    return NULL;
}

int main(void) {
    pthread_t closers[CLOSERS];
    int go[2];
    // The signals' sender is born before any file is open, and is held back until the threads are made.
    pid_t first = getpid();
    if (pipe(go)) return 2;
    if (fork() == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        close(go[1]);
        for (int left = read(go[0], &(char){0}, 1) * 30000; left > 0 && kill(first, SIGWINCH) == 0; left--) usleep(1000);
        _exit(0);
    }
    if (pthread_create(&(pthread_t){0}, NULL, change_mask, NULL)) return 2;
    for (int index = 0; index < CLOSERS; index++)
        if (pthread_create(&closers[index], NULL, close_files, NULL)) return 2;
    if (write(go[1], "x", 1) != 1) return 2;
    for (int index = 0; index < CLOSERS; index++) pthread_join(closers[index], NULL);
    // It is not left for the exit to close, which would spoil the server for the next run.
    int is_stored = close(open("mounted/file", O_WRONLY)) == 0;
    puts(is_stored ? "all files were stored" : "a file was not stored");
    return !is_stored;
}
