// Threads that no replay can follow. Once the file `go` is there, it changes all that a rewinding has to put back, and opens
// `go` as descriptor MARK. Once `end` is there, it checks that nothing has been done twice.
// With an argument, it first has that effect, or else races at the clock for long enough to earn an image.
#include "check.h"
#include <immintrin.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

enum { MARK = 40 };

static int own_file, shared_file, own_pipe[2], foreign_pipe, counter, levels, edges;
static long *shared_word;
static atomic_int is_over;

// A replay differs at the first call.
__attribute__((target("rdrnd"))) static void await(const char *file) {
    do {
        unsigned int draw;
        while (!_rdrand32_step(&draw)) {}
        struct timespec pause = timespec_of(5 * MS + draw % MS);
        nanosleep(&pause, NULL);
    } while (access(file, F_OK));
}

static void *read_input(void *unused) { return expect(STDIN_FILENO, "last"), unused; }
static void *await_end(void *unused) { return await("end"), unused; }

static void *race(void *unused) {
    while (!is_over) now(CLOCK_MONOTONIC), sleep_for(MS);
    return unused;
}

static pthread_t start(void *(*function)(void *)) {
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, function, NULL), 0);
    return thread;
}

static int poll_of(int fd, uint32_t events) {
    int set = OK(epoll_create1(0));
    OK(epoll_ctl(set, EPOLL_CTL_ADD, fd, &(struct epoll_event){.events = events}));
    return set;
}

static bool is_nudge_pending(void) {
    sigset_t pending;
    OK(sigpending(&pending));
    return sigismember(&pending, SIGURG);
}

// As a JVM does.
static long *map_counters(void) {
    char path[64];
    mkdir("/tmp/hsperfdata_racer", 0755);
    sprintf(path, "/tmp/hsperfdata_racer/%d", getpid());
    int fd = OK(open(path, O_RDWR | O_CREAT | O_TRUNC, 0600));
    OK(ftruncate(fd, PAGE));
    long *counters = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0));
    OK(close(fd));
    // No later look could be told from this one if both fell into one tick.
    sleep_for(30 * MS);
    return counters;
}

// Each fails if it is made a second time.
static void have_effect(const char *effect) {
    struct epoll_event event;
    if (!strcmp(effect, "write")) put(STDOUT_FILENO, "written\n");
    if (!strcmp(effect, "shared-position")) expect(shared_file, "abc");
    if (!strcmp(effect, "close")) OK(close(shared_file)), OK(open("own", O_RDONLY));
    if (!strcmp(effect, "foreign-pipe")) put(foreign_pipe, "x");
    if (!strcmp(effect, "edge")) EQ(epoll_wait(edges, &event, 1, 0), 1);
    if (!strcmp(effect, "store") || !strcmp(effect, "counters")) EQ(++*shared_word, 1);
    if (!strcmp(effect, "read-into-shared")) EQ(*shared_word, 0), EQ(pread(own_file, shared_word, 1, 0), 1);
    if (!strcmp(effect, "signal")) change_mask(SIG_UNBLOCK, SIGUSR1), EQ(handled, 1);
}

int main(int count, char **arguments) {
    const char *effect = count > 1 ? arguments[1] : "";
    own_file = OK(open("own", O_RDONLY)), shared_file = OK(open("shared", O_RDONLY));
    OK(pipe(own_pipe));
    if (!strcmp(effect, "foreign-pipe")) foreign_pipe = OK(open("foreign", O_WRONLY));
    counter = OK(eventfd(0, 0)), levels = poll_of(own_pipe[0], EPOLLIN), edges = poll_of(own_pipe[1], EPOLLOUT | EPOLLET);
    while (OK(dup(shared_file)) < MARK - 1) {}
    shared_word = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    if (!strcmp(effect, "counters")) shared_word = map_counters();
    handle(SIGURG, count_signal, 0), change_mask(SIG_BLOCK, SIGURG), OK(raise(SIGURG));
    handle(SIGUSR1, count_signal, 0), change_mask(SIG_BLOCK, SIGUSR1), OK(kill(getpid(), SIGUSR1));
    pthread_t reader = start(read_input), racers[2];
    int racer_count = strcmp(effect, "race") ? 0 : COUNT(racers);
    for (int i = 0; i < racer_count; i++) racers[i] = start(race);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());

    // Twice, so that the log has such a call wherever the first was when the image was taken.
    await("go"), await("go");
    have_effect(effect);
    CHECK(is_blocked(SIGURG) && is_nudge_pending());
    int handled_before = handled;
    change_mask(SIG_UNBLOCK, SIGURG);
    EQ(handled, handled_before + 1);
    expect(own_file, "abc");
    put(own_pipe[1], "x");
    OK(eventfd_write(counter, 1));
    EQ(epoll_wait(levels, &(struct epoll_event){0}, 1, 0), 1);
    pthread_t younger = start(await_end);
    EQ(open("go", O_RDONLY), MARK);

    await("end");
    is_over = true;
    for (int i = 0; i < racer_count; i++) EQ(pthread_join(racers[i], NULL), 0);
    EQ(pthread_join(younger, NULL) | pthread_join(reader, NULL), 0);
    eventfd_t value;
    OK(eventfd_read(counter, &value));
    EQ(value, 1);
    EQ(read(own_pipe[0], &value, sizeof value), 1);
    expect(own_file, "def");
    puts("passed");
}
