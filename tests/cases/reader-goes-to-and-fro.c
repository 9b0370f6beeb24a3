// Two processes read the file `data` for 20 s, and compute for so many microseconds after each read.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void compute(long steps) {
    for (unsigned long state = 1; steps--;) {
        state = state * 6364136223846793005UL + 1;
        __asm__ volatile("" : "+r"(state));
    }
}

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    double began = seconds(CLOCK_PROCESS_CPUTIME_ID);
    compute(20000000);
    long steps = atof(argv[1]) * 20 / (seconds(CLOCK_PROCESS_CPUTIME_ID) - began);
    double end = seconds(CLOCK_MONOTONIC) + 20;
    for (int child = 0; child < 2; child++) {
        if (fork()) continue;
        char record[64];
        int fd = open("data", O_RDONLY);
        for (long count = 0; count % 64 || seconds(CLOCK_MONOTONIC) < end; count++) {
            if (read(fd, record, sizeof record) <= 0) lseek(fd, 0, SEEK_SET);
            compute(steps);
        }
        return 0;
    }
    while (wait(NULL) > 0) {}
}
