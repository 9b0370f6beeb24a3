// Calls wait4 with a buffer for the usage that still holds a result of rdrand, as an uninitialised variable may.
// It is also in the unused argument of an fcntl, and in the padding of a lock. With an argument, the buffer is clear.
#include <fcntl.h>
#include <immintrin.h>
#include <netinet/in.h>
#include <stdio.h>
#include <string.h>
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
    fcntl(1, F_GETFL, leftover);
    struct flock lock;
    for (int at = 0; at < sizeof lock; at += 8) memcpy((char *)&lock + at, &used.ru_maxrss, 8);
    lock.l_type = F_RDLCK, lock.l_whence = SEEK_SET, lock.l_start = lock.l_len = 0;
    if (fcntl(open("go", O_RDONLY), F_SETLK, &lock)) return 2;
#ifdef BINDS
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    memcpy(address.sin_zero, &used.ru_maxrss, 8);
    bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address);
#endif
    puts("ready");
    await("end");
    return used.ru_maxrss != leftover;
}
