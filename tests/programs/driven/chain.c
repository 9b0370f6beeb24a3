// `chain THREADS INPUT...` has each thread append lines to its own file `chain.N`, until standard input ends.
// A line holds its number, a value of each input, and a hash of all that has gone before, which exists only in memory.
// `chain check THREADS INPUT...` fails if a line is missing or doubled, a hash is wrong, or a clock has gone backward.
#include "check.h"

#include <immintrin.h>
#include <semaphore.h>
#include <sys/random.h>
#include <x86intrin.h>

static uint64_t wall(void) { return now(CLOCK_MONOTONIC); }
static uint64_t cpu(void) { return now(CLOCK_THREAD_CPUTIME_ID); }
static uint64_t cycles(void) { return __rdtsc(); }

static uint64_t usage(void) {
    struct rusage used;
    OK(getrusage(RUSAGE_SELF, &used));
    return ns_of_timeval(used.ru_utime) + ns_of_timeval(used.ru_stime);
}

static uint64_t random_bytes(void) {
    uint64_t value;
    EQ(getrandom(&value, sizeof value, 0), sizeof value);
    return value;
}

__attribute__((target("rdrnd"))) static uint64_t rdrand(void) {
    unsigned long long value;
    while (!_rdrand64_step(&value)) {}
    return value;
}

// Once, when the file `use-rdrand` appears.
static uint64_t one_rdrand(void) { return unlink("use-rdrand") == 0 ? rdrand() : 0; }

// The next bytes of the file `input`, which the host will have in its cache.
static uint64_t file(void) {
    static __thread int fd;
    uint64_t value = 0;
    if (!fd) fd = OK(open("input", O_RDONLY));
    if (OK(read(fd, &value, sizeof value)) == 0) OK(lseek(fd, 0, SEEK_SET));
    return value;
}

static uint64_t address(void) {
    void *mapped = OK(mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    return (uintptr_t)mapped;
}

static uint64_t timeout(void) {
    sem_t never;
    struct timespec until = timespec_of(now(CLOCK_REALTIME) + MS);
    OK(sem_init(&never, 0, 0));
    return sem_timedwait(&never, &until) == -1 ? errno : 0;
}

// How many signals it has handled.
static uint64_t signals(void) {
    OK(raise(SIGUSR1));
    return handled;
}

// What a child sends back of a value that it has inherited. Both must have the same.
static uint64_t forked_rdrand(void) {
    uint64_t own = rdrand(), childs;
    int ends[2];
    OK(pipe(ends));
    pid_t child = IN_CHILD(OK(write(ends[1], &own, sizeof own)));
    EQ(read(ends[0], &childs, sizeof childs), sizeof childs);
    OK(close(ends[0]) | close(ends[1]) | waitpid(child, NULL, 0));
    EQ(childs, own);
    return 0;
}

static const struct input {
    const char *name;
    uint64_t (*take)(void);
    bool is_clock;
} known[] = {{"wall", wall, true},          {"cpu", cpu, true},          {"cycles", cycles, true},
             {"usage", usage, true},        {"random", random_bytes, false}, {"rdrand", rdrand, false},
             {"file", file, false},         {"address", address, false}, {"timeout", timeout, false},
             {"signals", signals, false},   {"forked-rdrand", forked_rdrand, false},
             {"one-rdrand", one_rdrand, false}};

static struct input inputs[COUNT(known)];
static int input_count;

static uint64_t mix(uint64_t hash, uint64_t value) { return hash ^= value, next_random(&hash); }

static FILE *open_chain(long thread, const char *mode) {
    char name[32];
    snprintf(name, sizeof name, "chain.%ld", thread);
    FILE *chain = fopen(name, mode);
    CHECK(chain != NULL);
    return chain;
}

static void *write_chain(void *thread) {
    FILE *chain = open_chain((long)thread, "a");
    uint64_t hash = 0;
    for (long line = 0; OK(poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, 5)) == 0; line++) {
        fprintf(chain, "%ld", line);
        for (int i = 0; i < input_count; i++) {
            uint64_t value = inputs[i].take();
            fprintf(chain, " %020lu", value), hash = mix(hash, value);
        }
        fprintf(chain, " %020lu\n", hash);
        OK(fflush(chain));
        compute();
    }
    return NULL;
}

static void check_chain(long thread) {
    FILE *chain = open_chain(thread, "r");
    uint64_t hash = 0, value, latest[COUNT(known)] = {0};
    for (long line = 0, number; fscanf(chain, "%ld", &number) == 1; line++) {
        EQ(number, line);
        for (int i = 0; i < input_count; i++) {
            EQ(fscanf(chain, "%lu", &value), 1);
            CHECK(!inputs[i].is_clock || value >= latest[i]);
            latest[i] = value, hash = mix(hash, value);
        }
        EQ(fscanf(chain, "%lu", &value), 1);
        EQ(value, hash);
    }
}

int main(UNUSED int argc, char **argv) {
    bool is_check = strcmp(*++argv, "check") == 0;
    long count = atol(*(argv += is_check));
    while (*++argv)
        for (int i = 0; i < COUNT(known); i++)
            if (strcmp(*argv, known[i].name) == 0) inputs[input_count++] = known[i];
    if (is_check) {
        for (long i = 0; i < count; i++) check_chain(i);
        return 0;
    }
    pthread_t threads[count];
    handle(SIGUSR1, count_signal, SA_RESTART);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (long i = 1; i < count; i++) EQ(pthread_create(&threads[i], NULL, write_chain, (void *)i), 0);
    write_chain(0);
    for (long i = 1; i < count; i++) EQ(pthread_join(threads[i], NULL), 0);
}
