// The files of a zombie's first thread must have the CPU time that it used away, also if it was killed there.
//
// $ roam run --on n1
//
// Kills a child whose first thread has computed for half a second, and reads the zombie's schedstat. The second child has another thread too.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void *compute(void *unused) {
    for (struct timespec used = {0}; used.tv_sec == 0 && used.tv_nsec < 500000000; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used))
        for (volatile int i = 0; i < 1000000; i++) {}
    return NULL;
}

static double seconds_of_zombie(int is_threaded) {
    int ends[2];
    char path[64];
    double ns = 0;
    pid_t child = pipe(ends) ? -1 : fork();
    if (child == 0) {
        pthread_t other;
        if (is_threaded) pthread_create(&other, NULL, compute, NULL);
        compute(NULL);
        if (is_threaded) pthread_join(other, NULL);
        _exit(write(ends[1], "x", 1) != 1 || pause());
    }
    if (child < 0 || read(ends[0], path, 1) != 1 || kill(child, SIGKILL)) return -1;
    waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    sprintf(path, "/proc/%d/schedstat", child);
    return fscanf(fopen(path, "r"), "%lf", &ns) == 1 ? ns / 1e9 : -1;
}

int main(void) {
    double alone = seconds_of_zombie(0), threaded = seconds_of_zombie(1);
    printf("for 0.5 s, schedstat gives %.2f s, and %.2f s beside another thread\n", alone, threaded);
    return alone < 0.49 || alone > 0.9 || threaded < 0.49 || threaded > 0.9;
}
