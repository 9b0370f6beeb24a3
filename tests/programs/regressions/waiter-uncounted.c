// A process that is blocked on a System V semaphore stays in the kernel's queue, so GETNCNT always counts it. A move would take it out.
//
// $ roam run --shuffle 50
#include <stdio.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int set = semget(IPC_PRIVATE, 1, 0600), looks = 0, missing = 0;
    if (set < 0) return 2;
    pid_t waiter = fork();
    if (waiter < 0) return 2;
    if (!waiter) _exit(semop(set, &(struct sembuf){.sem_op = -1}, 1) != 0);
    while (semctl(set, 0, GETNCNT) != 1) usleep(1000);
    // From here on nothing posts, and nothing signals the waiter.
    for (time_t end = time(NULL) + 4; time(NULL) < end; looks++, usleep(200)) missing += semctl(set, 0, GETNCNT) != 1;
    int status = -1;
    semop(set, &(struct sembuf){.sem_op = 1}, 1);
    waitpid(waiter, &status, 0);
    semctl(set, 0, IPC_RMID);
    printf("the one waiter was missing from %d of %d counts, and ended with status %d\n", missing, looks, status);
    return missing || status;
}
