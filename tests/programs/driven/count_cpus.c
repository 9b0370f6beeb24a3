// Prints the CPUs in a fixed `cpu_set_t` and by `sysconf`, and OpenMP's threads. Then checks that an affinity reads back as set.
#include "check.h"
#include <omp.h>
#include <sched.h>

static void *count_own(void *unused) {
    (void)unused;
    cpu_set_t set;
    return (void *)(pthread_getaffinity_np(pthread_self(), sizeof set, &set) == 0 ? (long)CPU_COUNT(&set) : -1);
}

int main(void) {
    cpu_set_t set;
    if (sched_getaffinity(0, sizeof set, &set) != 0) return 2;
    int count = CPU_COUNT(&set), threads = 0;
#pragma omp parallel reduction(+ : threads)
    threads++;
    printf("%d %ld %d\n", count, sysconf(_SC_NPROCESSORS_ONLN), threads);

    CPU_ZERO(&set);
    if (sched_setaffinity(0, sizeof set, &set) != -1 || errno != EINVAL) return 3;
    if (syscall(SYS_sched_getaffinity, 0, 1024, NULL) != -1 || errno != EFAULT) return 4;
    CPU_SET(count - 1, &set);
    if (sched_setaffinity(0, sizeof set, &set) != 0) return 5;
    pthread_t thread;
    void *inherited;
    if (pthread_create(&thread, NULL, count_own, NULL) != 0 || pthread_join(thread, &inherited) != 0) return 6;
    return inherited == (void *)1 ? 0 : 7;
}
