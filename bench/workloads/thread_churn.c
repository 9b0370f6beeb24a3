// Starts and joins so many threads, one after the other.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static void *twice(void *number) { return (void *)(2 * (long)number); }

int main(int count, char **words) {
    long sum = 0;
    for (long number = count > 1 ? atol(words[1]) : 0; number > 0; number--) {
        pthread_t thread;
        void *result;
        if (pthread_create(&thread, NULL, twice, (void *)number) || pthread_join(thread, &result)) return 1;
        sum += (long)result;
    }
    printf("%ld\n", sum);
}
