// Threads are made and ended all the time, so that every move meets some half born or half dead.
#include "check.h"

enum { MAKERS = 3, EACH = 15 };

static void *square(void *argument) {
    long n = (long)argument;
    if (n % 3 == 0) move_point();
    if (n % 2 == 0) compute();
    return (void *)(n * n);
}

static void *make_threads(void *argument UNUSED) {
    for (long n = 0; n < EACH; n++) EQ(join(start_thread(square, n)), n * n);
    return NULL;
}

int main(void) {
    pthread_t makers[MAKERS];
    for (int i = 0; i < MAKERS; i++) makers[i] = start_thread(make_threads, 0);
    for (int i = 0; i < MAKERS; i++) join(makers[i]);
    return passed();
}
