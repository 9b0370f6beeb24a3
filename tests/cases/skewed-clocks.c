// A library that takes as many seconds out of the monotonic clocks as the first byte of /home/skew says, and adds as many minutes to
// the boot clock as the second.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile unsigned char *skew;

__attribute__((constructor)) static void map_skew(void) {
    int file = open("/home/skew", O_RDONLY);
    skew = mmap(NULL, 2, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (syscall(SYS_clock_gettime, clock, time)) return -1;
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE) time->tv_sec -= skew[0];
    if (clock == CLOCK_BOOTTIME) time->tv_sec += 60 * skew[1];
    return 0;
}
