// A process that sleeps in a call is woken by what it waits for, even if that lasts only for a moment. But a move takes it out
// of the kernel's queue until the move is over. So it sleeps through a semaphore that becomes zero meanwhile, and hangs.
//
// $ roam run
// $ roam run --shuffle 20
//
// A child waits at a gate: a System V semaphore that must become zero. Once the kernel has said that the child is waiting
// there, the parent opens the gate and shuts it again. That lets every waiter through.
#include <signal.h>
#include <stdio.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <unistd.h>

#define ROUNDS 200
enum { GATE, PASSED };

int main(void) {
    int set = semget(IPC_PRIVATE, 2, 0600), round, missed = 0;
    if (set < 0 || semctl(set, GATE, SETVAL, 1) != 0) return 2;
    pid_t child = fork();
    if (child == 0) {
        while (semop(set, &(struct sembuf){GATE, 0, 0}, 1) == 0) {
            usleep(10000);
            semop(set, &(struct sembuf){PASSED, 1, 0}, 1);
        }
        _exit(0);
    }
    for (round = 0; round < ROUNDS && missed < 3; round++) {
        while (semctl(set, GATE, GETZCNT) != 1) usleep(1000);
        usleep(20000 + round * 7 % 60 * 1000);
        semop(set, &(struct sembuf){GATE, -1, 0}, 1);
        semop(set, &(struct sembuf){GATE, 1, 0}, 1);
        missed += semtimedop(set, &(struct sembuf){PASSED, -1, 0}, 1, &(struct timespec){5, 0}) != 0;
    }
    kill(child, SIGKILL);
    wait(NULL);
    semctl(set, 0, IPC_RMID);
    printf("the waiter slept through %d of %d openings of the gate\n", missed, round);
    return missed != 0;
}
