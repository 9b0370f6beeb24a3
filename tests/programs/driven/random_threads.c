// random_threads FIRST_SEED SEQUENCES: several threads take random steps at the same time. They wait, transfer, fork and
// signal each other, while ignored and handled signals rain on the process. The outcome of each step is independent of
// the schedule, so the transcript depends on the seeds alone, and two runs can be compared.
//
// Even natively, an ignored signal wakes some thread if the one that it was sent to blocks it. So the main thread starts
// its workers before the signals begin, and a worker never has a child while it starts a thread.
#include <linux/futex.h>
#include <netinet/in.h>
#include <stdarg.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/times.h>

#include "check.h"

#define MOST_WORKERS 5
#define STEPS 12
#define MOST_BYTES (300 * 1024L)
#define SEQUENCE_PATIENCE_S 100

// Handled by the main thread alone.
#define COUNTED SIGRTMIN
// Blocked in all threads, but for the step that handles them.
#define QUEUED (SIGRTMIN + 1)
#define INTERRUPTING SIGUSR2
#define RESTARTING SIGHUP
// Blocked in all threads, always.
#define AWAITED (SIGRTMIN + 2)

#define IGNORED SIGUSR1

struct worker {
    uint64_t seed;
    pid_t tid;
    int semaphores;
    size_t noted;
    char transcript[1 << 14];
    char sent[MOST_BYTES], received[MOST_BYTES];
};

static struct worker workers[MOST_WORKERS];
static __thread struct worker *self;
static pthread_barrier_t start;

static long below(long bound) { return next_random(&self->seed) % bound; }
static bool one_in(long chances) { return below(chances) == 0; }

__attribute__((format(printf, 1, 2))) static void note(const char *format, ...) {
    va_list values;
    va_start(values, format);
    self->noted += vsnprintf(self->transcript + self->noted, sizeof self->transcript - self->noted, format, values);
    va_end(values);
    CHECK(self->noted < sizeof self->transcript);
}

static long note_result(const char *name, long result) {
    result = result == -1 ? -errno : result;
    note(" %s = %ld", name, result);
    return result;
}
#define CALL(name, ...) note_result(#name, syscall(SYS_##name, ##__VA_ARGS__))

static uint64_t own_mask(void) {
    uint64_t mask;
    OK(syscall(SYS_rt_sigprocmask, SIG_BLOCK, NULL, &mask, 8));
    return mask;
}

static uint64_t bit(int signal) { return 1UL << (signal - 1); }

// Another thread or process that plays the other part in a step.
struct partner {
    void (*play)(void *);
    void *props;
    long delay;
    pid_t child;
    pthread_t thread;
};

static void *play_part(void *argument) {
    struct partner *partner = argument;
    sleep_for(partner->delay);
    partner->play(partner->props);
    return NULL;
}

static void start_partner(struct partner *partner, bool may_be_child) {
    partner->delay = below(8 * MS);
    if (may_be_child && one_in(2)) partner->child = IN_CHILD(play_part(partner));
    else partner->thread = start_thread(play_part, (long)partner);
}

static void await_partner(struct partner *partner) {
    if (partner->child) reap(partner->child);
    else join(partner->thread);
}

#include "random_waits.h"

#include "random_transfers.h"

#include "random_signals.h"

static void *work(void *argument) {
    static void (*const kinds[])(void) = {time_out,  time_out,     be_woken,      be_woken,   be_interrupted, send_much,
                                          send_much, receive_much, pass_messages, fill_much,  queue_signals,  raise_child,
                                          raise_child, call_nothing};
    self = argument;
    self->tid = gettid();
    pthread_barrier_wait(&start);
    for (int step = 1; step <= STEPS; step++) {
        note("worker %ld step %d", self - workers, step);
        timer_t flood = one_in(12) ? start_flood() : NO_FLOOD;
        kinds[below(COUNT(kinds))]();
        note(" mask %lx\n", own_mask());
        if (flood != NO_FLOOD) OK(timer_delete(flood));
    }
    return NULL;
}

static void run_sequence(long number) {
    struct worker main_thread = {.seed = number * 0x2545f4914f6cdd1d};
    self = &main_thread;
    prepare_signals();
    int count = 2 + below(MOST_WORKERS - 1);
    pthread_t threads[MOST_WORKERS];
    EQ(pthread_barrier_init(&start, NULL, count + 1), 0);
    for (int i = 0; i < count; i++) {
        workers[i].seed = next_random(&self->seed);
        workers[i].semaphores = OK(semget(IPC_PRIVATE, 1, 0600));
        threads[i] = start_thread(work, (long)&workers[i]);
    }
    struct rain rain = start_rain();
    pthread_barrier_wait(&start);
    for (int i = 0; i < count; i++) join(threads[i]);
    note("sequence %ld:", number);
    end_rain(rain);
    note("\n");
    put(STDOUT_FILENO, self->transcript);
    for (int i = 0; i < count; i++) {
        put(STDOUT_FILENO, workers[i].transcript);
        OK(semctl(workers[i].semaphores, 0, IPC_RMID));
    }
}

int main(int argc, char **argv) {
    // What `raise_child` executes.
    if (argc == 2) return atoi(argv[1]);
    EQ(argc, 3);
    handle(SIGALRM, count_signal, 0);
    for (long number = atol(argv[1]); number < atol(argv[1]) + atol(argv[2]); number++) {
        pid_t child = IN_CHILD(OK(setpgid(0, 0)), run_sequence(number));
        int status = -1;
        alarm(SEQUENCE_PATIENCE_S);
        waitpid(child, &status, 0);
        if (status != 0) kill(-child, SIGKILL), FAIL("sequence %ld has hung or failed, with status %#x", number, status);
    }
}
