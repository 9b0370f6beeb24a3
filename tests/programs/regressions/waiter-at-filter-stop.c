// A semaphore's waiter lives if it gets its post while its host's filter has it stopped. An arrival can leave any waiter there,
// and one with a private futex always sleeps there. That one hears no other process's wake-up, so a timer has it look again.
// $ roam run --on n1
#include "../check.h"
#include <semaphore.h>

enum { POSTS = 150 };

int main(void) {
    sem_t *semaphore = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    OK(sem_init(semaphore, false, 0));
    // glibc counts the waiters in the upper half of the first word.
    volatile uint64_t *word = (uint64_t *)semaphore;
    pid_t poster = IN_CHILD(for (int i = 0; i < POSTS; i++) {
        while (*word != 1UL << 32) CHECK(getppid() != 1);
        OK(sem_post(semaphore));
    });
    handle(SIGALRM, count_signal, 0);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){timeval_of(10 * MS), timeval_of(10 * MS)}, NULL));
    for (int taken = 0; taken < POSTS; burn_cpu(2 * MS)) taken += sem_wait(semaphore) == 0;
    OK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL));
    reap(poster);
    puts("every post was taken");
}
