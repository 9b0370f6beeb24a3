// Starts `ls /` fifty times a second for MILLISECONDS, as a user might, and prints the median time to its end in microseconds.
#include "work.h"
#include <spawn.h>
#include <time.h>

enum { GAP_MS = 20 };

static int compare(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static double microseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int argc, char **argv) {
    if (argc != 2) errx(2, "expected MILLISECONDS");
    double *times = calloc(atol(argv[1]) / GAP_MS + 1, sizeof *times);
    posix_spawn_file_actions_t silent;
    posix_spawn_file_actions_init(&silent);
    posix_spawn_file_actions_addopen(&silent, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
    int count = 0;
    for (double end = microseconds() + 1e3 * atol(argv[1]); microseconds() < end; usleep(1000 * GAP_MS)) {
        double start = microseconds();
        if (posix_spawn(NULL, "/bin/ls", &silent, NULL, (char *[]){"ls", "/", NULL}, environ) != 0) errx(1, "start ls");
        reap();
        times[count++] = microseconds() - start;
    }
    qsort(times, count, sizeof *times, compare);
    printf("%.0f\n", times[count / 2]);
}
