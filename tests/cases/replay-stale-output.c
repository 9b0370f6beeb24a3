// Calls wait4 with a buffer for the usage that still holds a result of rdrand, as an uninitialised variable may.
// With an argument, the buffer is clear.
#include <immintrin.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static void await(const char *name) {
    while (access(name, F_OK)) usleep(20000);
}

int main(int count, char **words) {
    struct rusage used = {0};
    setlinebuf(stdout);
    printf("%d\n", getpid());
    await("go");
    while (count == 1 && !_rdrand64_step((unsigned long long *)&used.ru_maxrss)) {}
    volatile long leftover = used.ru_maxrss;
    wait4(-1, NULL, WNOHANG, &used);
    puts("ready");
    await("end");
    return used.ru_maxrss != leftover;
}
