// `rewrite MB MB_PER_S [ALPHABET]` fills that much memory, and then keeps writing to its pages in a scattered order,
// each of which it checks first. At each line of input it checks all, and prints the longest time in milliseconds for
// which it has not run since the last. With an ALPHABET its bytes take only so many values. `e` in the input execs `cat`.
#include "check.h"

static atomic_long longest_gap;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint64_t (*pages)[PAGE / 8];
static long count, written;

// Write number n goes to this page, and a page's first word is the number of rounds that it has had.
static uint64_t *page_of(long n) { return pages[n * 1000003 % count]; }

static void *rewrite(void *mb_per_s) {
    for (long start = now(CLOCK_MONOTONIC), last = start, done = 0;;) {
        long time = now(CLOCK_MONOTONIC);
        if (time - last > longest_gap) longest_gap = time - last;
        last = time;
        if (done >= (double)(time - start) / SECOND * (long)mb_per_s * (MB / PAGE)) continue;
        if (pthread_mutex_trylock(&lock)) continue;
        EQ(page_of(written)[0]++, written / count);
        written++, done++;
        EQ(pthread_mutex_unlock(&lock), 0);
    }
    return NULL;
}

static uint64_t sum_of_the_rest(void) {
    uint64_t sum = 0;
    for (long page = 0; page < count; page++)
        for (int word = 1; word < PAGE / 8; word++) sum = sum * 31 + pages[page][word];
    return sum;
}

int main(int argc, char **argv) {
    BETWEEN(argc, 3, 4);
    count = atol(argv[1]) * MB / PAGE;
    pages = (void *)map_anonymous(count * PAGE);
    uint64_t seed = getpid(), mask = 0x0101010101010101UL * (argc > 3 ? atol(argv[3]) - 1 : 255);
    for (long page = 0; page < count; page++)
        for (int word = 1; word < PAGE / 8; word++) pages[page][word] = next_random(&seed) & mask;
    uint64_t sum = sum_of_the_rest();
    if (atol(argv[2]) > 0) start_thread(rewrite, atol(argv[2]));
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (char command; OK(read(STDIN_FILENO, &command, 1));) {
        if (command == 'e') OK(execlp("cat", "cat", NULL));
        long gap = longest_gap;
        EQ(sum_of_the_rest(), sum);
        while (pthread_mutex_trylock(&lock)) continue;
        for (long n = 0; n < count; n++) EQ(page_of(n)[0], written / count + (n < written % count));
        EQ(pthread_mutex_unlock(&lock), 0);
        longest_gap = 0;
        dprintf(STDOUT_FILENO, "%.1f\n", (double)gap / MS);
    }
}
