// Two threads that no replay can follow. Once `go` is there it reads `input` and opens `mark`, and once `end` is there it prints
// what it has read. With the argument "before", it opens its input at its start.
#include <fcntl.h>
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

__attribute__((target("rdrnd"))) static void await(const char *file) {
    do {
        unsigned int draw;
        while (!_rdrand32_step(&draw)) {}
        nanosleep(&(struct timespec){0, 5000000 + draw % 1000000}, NULL);
    } while (access(file, F_OK));
}

static void *idle(void *nothing) {
    while (pause()) {}
    return nothing;
}

int main(int count, char **words) {
    int input = words[1][0] == 'b' ? open("input", O_RDONLY) : -1;
    char text[16] = "";
    pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    dprintf(1, "%d\n", getpid());
    // Twice, so that the log has such a call wherever the first was when the image was taken.
    await("go"), await("go");
    if (read(input < 0 ? open("input", O_RDONLY) : input, text, sizeof text - 1) < 0 || open("mark", O_RDONLY) < 0) return 2;
    await("end");
    return dprintf(1, "%s", text) < 0;
}
