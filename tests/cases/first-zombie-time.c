// Computes for a second and ends. Its child then prints the CPU seconds in its /proc/PID/stat.
#include "compute.h"
#include <stdio.h>

int main(void) {
    char path[64], state = 0;
    long user, system;
    sprintf(path, "/proc/%d/stat", getpid());
    if (fork() != 0) compute_a_second_and_exit();
    for (int looks_at_zombie = 0; looks_at_zombie < 3; looks_at_zombie += state == 'Z') {
        usleep(100000);
        FILE *file = fopen(path, "r");
        if (!file || fscanf(file, "%*d %*s %c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &state, &user, &system) != 3) return 2;
        fclose(file);
    }
    printf("%.2f\n", (double)(user + system) / sysconf(_SC_CLK_TCK));
}
