// held-outruns-kill LAUNCHER...: has the launcher start more workers than there are cores. Each computes in one thread, and exits
// with 0 in another when its input ends. After 3 s all are sent SIGTERM, and only then is their input closed.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 12, PIDS = 3 };

static void *consume(void *unused) {
    while (read(0, &(char){0}, 1) > 0)
        continue;
    _exit(0);
}

static int lead(void) {
    int status, wrong = 0;
    for (int i = 0; i < WORKERS; i++) {
        pid_t worker = fork();
        if (worker == 0)
            for (pthread_create(&(pthread_t){0}, NULL, consume, NULL);;)
                continue;
        if (worker < 0 || write(PIDS, &worker, sizeof worker) != sizeof worker)
            return 2;
    }
    while (wait(&status) > 0)
        wrong += !(WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM);
    printf("of %d workers that were sent SIGTERM, %d exited normally\n", WORKERS, wrong);
    return wrong != 0;
}

int main(int argc, char **argv) {
    if (argc == 1)
        return lead();
    int input[2], pids[2], status;
    if (pipe(input) || pipe(pids))
        return 2;
    if (fork() == 0) {
        char *self = argv[0];
        memmove(argv, argv + 1, (argc - 1) * sizeof *argv);
        argv[argc - 1] = self;
        dup2(input[0], 0);
        dup2(pids[1], PIDS);
        closefrom(PIDS + 1);
        execvp(argv[0], argv);
        _exit(2);
    }
    close(pids[1]);
    pid_t workers[WORKERS];
    for (int i = 0; i < WORKERS; i++)
        if (read(pids[0], &workers[i], sizeof *workers) != sizeof *workers)
            return 2;
    sleep(3);
    for (int i = 0; i < WORKERS; i++)
        kill(workers[i], SIGTERM);
    close(input[1]);
    return wait(&status) < 0 || status != 0;
}
