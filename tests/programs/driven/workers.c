// `workers joined|pair|system` computes for ever in a shape that ordinary programs have: in one thread for which the
// main thread waits, in the main thread and one other, or with a command run after every few milliseconds.
#include "check.h"

#include <pthread.h>
#include <time.h>

static void *work(void *unused) {
    while (true) compute();
    return unused;
}

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    while (strcmp(argv[1], "system") == 0) {
        for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 125;) compute();
        if (system("true") != 0) return 3;
    }
    pthread_t thread;
    if (pthread_create(&thread, NULL, work, NULL) != 0) return 4;
    if (strcmp(argv[1], "pair") == 0) work(NULL);
    return pthread_join(thread, NULL);
}
