// `threads_point SEED INDEX STEPS MB`: the main thread waits while two others share the steps. The process has a tenth
// of its memory for the first four fifths of them, and all of it for the rest.
#include "work.h"
#include <pthread.h>

enum { THREADS = 2, GROWTH = 10 };

typedef struct {
    long steps;
    size_t words;
    uint64_t state, sum;
    double total;
} Worker;

static void *compute(void *argument) {
    // A copy, so that the threads do not write to one cache line.
    Worker worker = *(Worker *)argument;
    Table table = {0};
    grow(&table, worker.words / GROWTH, &worker.state);
    double total = simulate(table, worker.steps - worker.steps / 5, &worker.state);
    grow(&table, worker.words, &worker.state);
    ((Worker *)argument)->total = total + simulate(table, worker.steps / 5, &worker.state);
    ((Worker *)argument)->sum = checksum(table);
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected SEED INDEX STEPS MB");
    long index = atol(argv[2]);
    size_t words = (atol(argv[4]) << 20) / sizeof(uint64_t);
    uint64_t state = stream(atol(argv[1]), index), sum = 0;
    Worker workers[THREADS];
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) {
        workers[i] = (Worker){.steps = atol(argv[3]) / THREADS, .words = words / THREADS, .state = next_random(&state)};
        if (pthread_create(&threads[i], NULL, compute, &workers[i]) != 0) errx(1, "start a thread");
    }
    double total = 0;
    for (int i = 0; i < THREADS; i++) {
        if (pthread_join(threads[i], NULL) != 0) errx(1, "wait for a thread");
        total += workers[i].total, sum ^= workers[i].sum;
    }
    report(open_results(), index, total, sum);
}
