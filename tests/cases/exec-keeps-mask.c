// Runs itself anew from a fork, a second thread and a vfork, each time with the named file open for writing and SIGUSR1 blocked.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FORK, THREAD, VFORK, WAYS };

static const unsigned long BLOCKED = 1ul << (SIGUSR1 - 1);

static int has_other_mask(void) {
    unsigned long mask;
    return syscall(SYS_rt_sigprocmask, SIG_BLOCK, NULL, &mask, sizeof mask) || mask != BLOCKED;
}

static void *run_anew(void *arguments) {
    char **words = arguments;
    if (open(words[1], O_WRONLY | O_CLOEXEC) < 0) _exit(2);
    execl("/no/such/program", "none", NULL);
    if (!has_other_mask()) execl(words[0], words[0], NULL);
    _exit(1);
}

int main(int count, char **words) {
    if (count == 1) return has_other_mask();
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &BLOCKED, NULL, sizeof BLOCKED);
    for (volatile int way = FORK; way < WAYS; way++) {
        int status;
        if ((way == VFORK ? vfork() : fork()) == 0) {
            if (way != THREAD) run_anew(words);
            if (pthread_create(&(pthread_t){0}, NULL, run_anew, words) == 0) pause();
            _exit(2);
        }
        if (wait(&status) < 0 || status != 0) return printf("way %d gave status %#x\n", way, status), 1;
    }
    puts("each mask was kept");
}
