// Uses a lock, says so, and takes it again when it is told to. Says whether it had handled a SIGINT by then.
// Given a command, it is that sender: it takes the lock, lets the command go on, sends the signal, and gives the lock back.
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef UNMAPS
#define UNMAPS 0
#endif

static volatile sig_atomic_t is_handled;

static void note(int number) { is_handled = 1; }

static int send_under_lock(sem_t *lock, char **command) {
    int line[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, line)) return 2;
    pid_t job = fork();
    if (job == 0) _exit(dup2(line[1], 0) || execvp(command[0], command));
    if (close(line[1]) || read(line[0], &(char){0}, 1) != 1 || sem_wait(lock) || usleep(200000) || write(line[0], ".", 1) != 1) return 2;
    // Away, the answer to its read is now on the wire, and its request for the lock comes after the signal.
    usleep(5000);
    return kill(job, SIGINT) || sem_post(lock) || (UNMAPS && sem_close(lock)) || wait(NULL) != job || sem_unlink("/lock");
}

int main(int count, char **words) {
    sem_t *lock = sem_open("/lock", O_CREAT, 0600, 1);
    if (lock == SEM_FAILED || sem_wait(lock) || sem_post(lock)) return 2;
    if (count > 1) return send_under_lock(lock, words + 1);
    signal(SIGINT, note);
    if (write(0, ".", 1) != 1 || read(0, &(char){0}, 1) != 1) return 2;
    while (sem_trywait(lock)) {}
    puts(is_handled ? "signal" : "lock");
}
