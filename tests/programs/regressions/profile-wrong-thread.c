// SIGPROF and SIGVTALRM go to the thread whose CPU time made them fire. Away they all go to the main thread. So the profile of a
// threaded program (gprof, gperftools) blames the code that only waits, and the main thread's sleeps end early with EINTR.
//
// $ roam run
// $ roam run --on n1
//
// The signal of ITIMER_PROF goes to the thread that has used the CPU time. Profilers depend on that, and so does a main thread
// that sleeps while a worker computes.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static __thread int is_worker;
static _Atomic int samples[2], is_over;

static void sample(int signal) { samples[is_worker]++; }

static void *work(void *unused) {
    is_worker = 1;
    while (!is_over) {}
    return NULL;
}

int main(void) {
    pthread_t worker;
    signal(SIGPROF, sample);
    pthread_create(&worker, NULL, work, NULL);
    setitimer(ITIMER_PROF, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
    int cut_short = 0;
    for (unsigned seconds = 0; seconds < 3 || samples[0] + samples[1] < 100; seconds++) cut_short += usleep(999999) != 0;
    is_over = 1;
    pthread_join(worker, NULL);
    printf("%d samples in the busy thread and %d in the sleeping one, which was woken %d times\n", samples[1], samples[0], cut_short);
    return samples[0] > samples[1] / 10;
}
