// Expected to fail.
// Known issue (answer, rare): Under `--cpus`, `/proc/PID/fd` shows a memfd for a list of CPUs, and a `cpu_set_t` finds 1,024 CPUs at most.
// A descriptor's link names the file that was opened.
// $ roam run --cpus 8
#include "../check.h"

int main(void) {
    char link[64], target[256] = "";
    sprintf(link, "/proc/self/fd/%d", OK(open("/proc/cpuinfo", O_RDONLY)));
    OK(readlink(link, target, sizeof target - 1));
    puts(target);
    return strcmp(target, "/proc/cpuinfo") != 0;
}
