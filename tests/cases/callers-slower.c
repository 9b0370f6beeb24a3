// Workers that open, close and append to a file after each 0.2 ms of computing.
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 10, STEPS = 2500 };

static int work(int log) {
    unsigned long result = 1;
    for (int step = 0; step < STEPS; step++) {
        for (int i = 0; i < 600000; i++) {
            result *= 3;
            __asm__ volatile("" : "+r"(result));
        }
        close(open("log", O_WRONLY));
        if (write(log, &result, sizeof result) != sizeof result) return 1;
    }
    return 0;
}

int main(void) {
    int log = open("log", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644), status, has_failed = 0;
    for (int worker = 0; worker < WORKERS; worker++)
        if (!fork()) return work(log);
    while (wait(&status) > 0) has_failed |= status != 0;
    return has_failed;
}
