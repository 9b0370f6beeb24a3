// With an argument, prints the monotonic time every 1.5 s. Without, prints by how many milliseconds each such reading is ahead.
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long in_ms(struct timespec time) { return time.tv_sec * 1000 + time.tv_nsec / 1000000; }

int main(int argc, char **argv) {
    struct timespec now;
    setlinebuf(stdout);
    // A guest's clock follows the keeper's, so it must not go through the library too.
    for (long next_ms = 0; argc > 1;) {
        syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
        if (in_ms(now) >= next_ms) printf("%ld\n", in_ms(now)), next_ms = in_ms(now) + 1500;
    }
    for (long told_ms; scanf("%ld", &told_ms) == 1; printf("%ld\n", told_ms - in_ms(now))) clock_gettime(CLOCK_MONOTONIC, &now);
}
