// An ordinary job that writes down all that it does and sees. It knows nothing of roam.
//
//   witness TOKEN WORKERS PAGES MB KIND                    the job's first process, which keeps WORKERS children going
//   witness TOKEN STEP PAGES MB END again                  a worker, after an exec
//
// KIND is mixed, steady, chatty or rdrand. The last is like chatty, but writes what `rdrand` gave it, which no replay can repeat.
// Each thread marks PAGES pages. Unless MB is 0, each process also has a dataset of between an eighth of MB and MB.
#include "dataset.h"

#include <fcntl.h>
#include <pthread.h>

enum { MAX_THREADS = 3 };
enum role { PLAIN, THREADED, EXECUTING, PIPING, CHATTY, WRITING, SPINNING, CALLING, FORKING, BRIEF };

// The card, at a fixed address, shows an onlooker how far each thread of this copy has come. src/watch.rs reads it.
struct slot {
    u64 token, pid, step, mark, returned, seal, beats, unused;
};
static volatile struct slot *const card = (void *)0x200000000000;

struct stream {
    u64 thread, step, first_step, *memory, last_reading, worst_fall, mark;
    int file;
};

static u64 token, pages, most_megabytes, end_time, first_parent;
static enum role role;
static const char *kind;
// One for each thread. A child goes on with that of its parent's first thread, or makes its own.
static struct dataset datasets[MAX_THREADS];
static int scratch_file = -1;

static void start_worker(u64 child_token, enum role child_role);

static int thread_count(u64 of_token, enum role of_role) {
    return of_role == THREADED ? MAX_THREADS : of_role == SPINNING && most_megabytes && of_token % 3 == 0 ? 2 : 1;
}

static void show(const struct stream *stream, u64 mark, u64 returned) {
    u64 words[6] = {token, getpid(), stream->step, mark, returned};
    words[5] = seal(words, 5);
    for (int i = 0; i < 6; i++) ((volatile u64 *)&card[stream->thread])[i] = words[i];
}

static struct notice read_notice(void) {
    struct notice notice;
    do EXPECT(token, pread(NOTICE, &notice, sizeof notice, 0) == sizeof notice);
    while (notice.seal != seal(&notice.monotonic, 3));
    return notice;
}

static struct entry observe_after(struct notice notice, enum kind what) {
    struct entry entry = observe(what, token);
    entry.told_monotonic = notice.monotonic;
    entry.told_wall = notice.wall;
    return entry;
}

static void note_signal(int signal, siginfo_t *info, void *context) {
    (void)signal, (void)context;
    int error = errno;
    struct entry entry = observe(GOT, token);
    entry.step = (u64)info->si_value.sival_ptr;
    entry.subject = info->si_pid;
    put(LOG, &entry);
    errno = error;
}

static sigset_t mask_signal(int how) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGRTMIN);
    pthread_sigmask(how, &set, NULL);
    return set;
}

static struct stream open_stream(u64 thread, u64 step, int file) {
    u64 *memory = calloc(pages, PAGE_WORDS * sizeof(u64));
    EXPECT(token, memory);
    for (u64 i = 0; i < pages * PAGE_WORDS; i++) memory[i] = mix(token + i);
    return (struct stream){.thread = thread, .step = step, .first_step = step, .memory = memory, .file = file};
}

// Each step marks one page, and looks for the marks of the last steps: a move must not lose a late change.
static void mark_memory(const struct stream *stream) {
    for (u64 back = 1; back < pages && back <= 64 && stream->step > stream->first_step + back; back++) {
        u64 earlier = stream->step - back;
        EXPECT(token, stream->memory[earlier % pages * PAGE_WORDS] == mix(token ^ earlier));
    }
    stream->memory[stream->step % pages * PAGE_WORDS] = mix(token ^ stream->step);
}

static u64 read_clock(struct stream *stream) {
    u64 reading = now(CLOCK_MONOTONIC);
    if (reading + stream->worst_fall < stream->last_reading) stream->worst_fall = stream->last_reading - reading;
    return stream->last_reading = reading;
}

// Its low half is new. Its high half is a hash of the mark before, so a copy that remembers another past shows that.
static u64 next_mark(struct stream *stream) {
    u64 fresh = read_clock(stream);
    if (!strcmp(kind, "rdrand")) __asm__ volatile("rdrand %0" : "=r"(fresh) : : "cc");
    return stream->mark = (stream->mark ? mix(stream->mark) << 32 : 0) | (uint32_t)fresh;
}

// Returns whether to go on. A second copy would get a different mark, and show it before any call could hold it up.
static int take_step(struct stream *stream) {
    stream->step++;
    u64 mark = next_mark(stream);
    show(stream, mark, stream->step - 1);
    mark_memory(stream);
    struct notice notice = read_notice();
    struct entry entry = observe_after(notice, STEP);
    entry.thread = stream->thread;
    entry.step = stream->step;
    entry.subject = mark;
    entry.value = stream->worst_fall;
    put(stream->file, &entry);
    show(stream, mark, stream->step);
    read_clock(stream);
    return !notice.stop && notice.monotonic < end_time && entry.parent == first_parent;
}

static void compute(struct stream *stream, int beats) {
    for (u64 x = stream->step; beats > 0; beats--) {
        // Readings a microsecond apart show even a small fall of the clock.
        for (int i = 0; i < 64; i++, read_clock(stream))
            for (int j = 0; j < 256; j++) x = mix(x);
        card[stream->thread].beats += 1 + (x == 0);
    }
}

// The first thread has most of the memory.
static void open_datasets(int threads) {
    u64 megabytes = most_megabytes >> mix(token ^ 1) % 4;
    for (int i = 0; i < threads && megabytes; i++)
        if (!datasets[i].pages) datasets[i] = open_dataset(token, token + i, i ? 32 : megabytes);
}

// At some 25 steps a second, a thread rewrites 3, 25 or 200 MB a second; the last is more than a link carries.
static void use_dataset(const struct stream *stream) {
    static const u64 REWRITES[4] = {32, 32, 256, 2048};
    struct dataset *data = &datasets[stream->thread];
    if (!data->pages) return;
    fill_pages(token, data, 16 * PAGES_PER_MB);
    check_pages(token, data, 2 * PAGES_PER_MB);
    for (u64 left = role == CALLING ? 32 : REWRITES[mix(token + stream->thread) % 4]; left; left--)
        rewrite_page(token, data, scratch_file);
}

static void execute_again(u64 step) {
    char words[5][24];
    u64 numbers[5] = {token, step, pages, most_megabytes, end_time};
    for (int i = 0; i < 5; i++) sprintf(words[i], "%lu", numbers[i]);
    mask_signal(SIG_BLOCK);
    execlp("witness", "witness", words[0], words[1], words[2], words[3], words[4], "again", NULL);
    complain(token, __LINE__);
}

static void *work(void *argument) {
    struct stream *stream = argument;
    while (take_step(stream)) {
        u64 chance = mix(token + stream->step * MAX_THREADS + stream->thread);
        compute(stream, role == SPINNING ? 1000 : role == WRITING ? 1 : 3);
        use_dataset(stream);
        if (role == EXECUTING && chance % (most_megabytes ? 240 : 24) == 0) execute_again(stream->step);
        if (role == FORKING && chance % 48 == 0) {
            start_worker(chance >> 16, BRIEF);
            EXPECT(token, wait_for_child(token, 0, &(pid_t){0}) == 1);
        }
        if (role == SPINNING || (role == CHATTY && chance % 8) || (role == WRITING && chance % 64)) continue;
        struct timespec rest = {0, (chance >> 32) % (role == WRITING ? 40 : most_megabytes ? 70 : 300) * 1000000};
        while (nanosleep(&rest, &rest) < 0) EXPECT(token, errno == EINTR);
    }
    return NULL;
}

// Every signal that was sent before the notice was written has now been noted.
static _Noreturn void leave(u64 steps) {
    for (int i = 0; i < MAX_THREADS; i++) check_pages(token, &datasets[i], datasets[i].filled);
    struct notice notice = read_notice();
    sigset_t set = mask_signal(SIG_BLOCK);
    siginfo_t info;
    while (sigtimedwait(&set, &info, &(struct timespec){0}) > 0) note_signal(0, &info, NULL);
    struct entry entry = observe_after(notice, GOODBYE);
    entry.step = steps;
    entry.value = token % 100;
    put(LOG, &entry);
    exit(entry.value);
}

static void say_hello(void) {
    struct entry entry = observe(HELLO, token);
    put(LOG, &entry);
    put(PIPE, &entry);
}

static _Noreturn void be_worker(u64 steps) {
    struct stream streams[MAX_THREADS];
    pthread_t threads[MAX_THREADS];
    int count = thread_count(token, role);
    open_datasets(count);
    if (role == CALLING) EXPECT(token, (scratch_file = open(".", O_TMPFILE | O_RDWR, 0600)) >= 0);
    for (int i = 0; i < count; i++) streams[i] = open_stream(i, steps, role == PIPING || i == 2 ? PIPE : LOG);
    // Only the first thread takes signals, so that they are noted in order.
    mask_signal(SIG_BLOCK);
    for (int i = 1; i < count; i++) EXPECT(token, !pthread_create(&threads[i], NULL, work, &streams[i]));
    mask_signal(SIG_UNBLOCK);
    work(&streams[0]);
    steps = streams[0].step;
    for (int i = 1; i < count; i++) {
        EXPECT(token, !pthread_join(threads[i], NULL));
        steps += streams[i].step;
    }
    leave(steps);
}

static enum role choose_role(u64 child_token) {
    static const enum role SMALL[8] = {PLAIN, PLAIN, CHATTY, PIPING, THREADED, THREADED, EXECUTING, EXECUTING};
    static const enum role LARGE[8] = {PLAIN, CALLING, CALLING, PIPING, THREADED, THREADED, EXECUTING, FORKING};
    if (!strcmp(kind, "chatty") || !strcmp(kind, "rdrand")) return WRITING;
    if (!strcmp(kind, "steady") || child_token % 32 == 0) return SPINNING;
    return (most_megabytes ? LARGE : SMALL)[mix(child_token) % 8];
}

static void start_worker(u64 child_token, enum role child_role) {
    u64 parent = getpid();
    pid_t child = fork();
    EXPECT(token, child >= 0);
    if (child) {
        note_birth(token, child_token, child, child_role == SPINNING ? thread_count(child_token, child_role) : 0);
        return;
    }
    token = child_token;
    role = child_role;
    first_parent = parent;
    // The parent's second thread may have been half way through a page.
    close_dataset(token, &datasets[1]);
    if (role != BRIEF && mix(token ^ 2) % 2) close_dataset(token, &datasets[0]);
    // Steady workers outlast the 30 s of the promise, so that waiting for their end is no way to keep it.
    u64 least_seconds = !strcmp(kind, "steady") ? 35 : most_megabytes ? 10 : 2;
    end_time = read_notice().monotonic + (role == BRIEF ? token % 3 : least_seconds + token % 30) * 1000000000;
    say_hello();
    be_worker(0);
}

static _Noreturn void be_parent(u64 workers) {
    end_time = UINT64_MAX;
    say_hello();
    // A second thread keeps writing memory while the first waits, so that a move has reason to slow the process.
    int count = most_megabytes && strcmp(kind, "steady") && token % 2 ? 2 : 1;
    struct stream stream = open_stream(0, 0, LOG), second = count == 2 ? open_stream(1, 0, LOG) : (struct stream){0};
    pthread_t thread;
    open_datasets(count);
    fill_pages(token, &datasets[0], datasets[0].pages);
    mask_signal(SIG_BLOCK);
    if (count == 2) EXPECT(token, !pthread_create(&thread, NULL, work, &second));
    mask_signal(SIG_UNBLOCK);
    pid_t child;
    for (u64 started = 0, alive = 0; take_step(&stream); alive++) {
        // Every end is noted before the next fork, so that this loop adds little to the time until it is seen.
        while (wait_for_child(token, alive == workers ? 0 : WNOHANG, &child) == 1) alive--;
        u64 child_token = mix(token + ++started) >> 16;
        start_worker(child_token, choose_role(child_token));
        use_dataset(&stream);
    }
    while (wait_for_child(token, 0, &child) == 1) {}
    if (count == 2) EXPECT(token, !pthread_join(thread, NULL));
    leave(stream.step + second.step);
}

int main(int count, char **words) {
    if (count < 6) return 122;
    token = strtoull(words[1], NULL, 10);
    pages = strtoull(words[3], NULL, 10);
    most_megabytes = strtoull(words[4], NULL, 10);
    first_parent = getppid();
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    EXPECT(token, mmap((void *)card, 4096, PROT_READ | PROT_WRITE, flags, -1, 0) == card);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = note_signal, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    kind = words[5];
    if (count == 6) be_parent(strtoull(words[2], NULL, 10));
    role = EXECUTING;
    end_time = strtoull(words[5], NULL, 10);
    be_worker(strtoull(words[2], NULL, 10));
}
