// Opens and mappings that a host answers by itself, and all that can happen before the deputy has made them too.
#include "check.h"

enum { LENGTH = 3 * PAGE, OLD = 1, NEW = 2, ROUNDS = 6 };

static void make_file(const char *path, uint64_t seed) { OK(close(create_filled(path, LENGTH, seed))); }

static char *map(int fd, int protection) { return OK(mmap(NULL, LENGTH, protection, MAP_PRIVATE, fd, 0)); }

// Uses the file until a host can know all about it, and about the next few descriptors.
static void warm(const char *path) {
    for (int round = 0; round < ROUNDS; round++) {
        int fds[3];
        char byte;
        for (int i = 0; i < COUNT(fds); i++) fds[i] = OK(open(path, O_RDONLY));
        EQ(read(fds[0], &byte, 1), 1);
        OK(munmap(map(fds[0], PROT_READ), LENGTH));
        for (int i = 0; i < COUNT(fds); i++) OK(close(fds[i]));
    }
}

static void make_warm_file(const char *path) {
    unlink(path);
    make_file(path, OLD);
    // So that the first read leaves a later time of last access.
    sleep_for(20 * MS);
    warm(path);
}

static bool names(pid_t pid, int fd, const char *name) {
    char link[64], target[256] = "";
    sprintf(link, "/proc/%d/fd/%d", pid, fd);
    return readlink(link, target, sizeof target - 1) > 0 && strstr(target, name);
}

static bool maps(pid_t pid, const char *name) {
    static char text[64 * 1024];
    sprintf(text, "/proc/%d/maps", pid);
    int fd = OK(open(text, O_RDONLY));
    text[read_to_end(fd, text, sizeof text - 1)] = 0;
    OK(close(fd));
    return strstr(text, name);
}

static void numbers_flags_and_positions(void) {
    int first = OK(open("one", O_RDONLY)), second = OK(open("two", O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    int third = OK(open("one", O_RDONLY)), flags = OK(fcntl(second, F_GETFL));
    char *mapped = map(first, PROT_READ);
    OK(close(first));
    EQ(open("two", O_RDONLY | O_CLOEXEC), first);
    OK(fcntl(first, F_SETFD, 0));
    EQ(lseek(third, 77, SEEK_SET), 77);
    int fourth = OK(dup(third));
    EQ(fourth, third + 1);
    EQ(lseek(fourth, 0, SEEK_CUR), 77);
    EQ(lseek(first, 0, SEEK_CUR), 0);
    EQ(fcntl(first, F_GETFD), 0);
    EQ(fcntl(second, F_GETFD), FD_CLOEXEC);
    EQ(fcntl(second, F_GETFL), flags);
    CHECK(names(getpid(), first, "/two") && names(getpid(), second, "/two") && names(getpid(), third, "/one"));
    FAILS(fcntl(fourth + 1, F_GETFD), EBADF);
    CHECK(maps(getpid(), "/one") && is_filled(mapped, LENGTH, OLD));
    OK(munmap(mapped, LENGTH));
    CHECK(!maps(getpid(), "/one"));
    OK(syscall(SYS_close_range, first, fourth, 0));
}

static void a_listing_goes_on_at_home(void) {
    for (int round = 0; round < ROUNDS; round++) {
        char records[32];
        int fd = OK(open(".", O_RDONLY | O_DIRECTORY)), count = 0;
        while (OK(syscall(SYS_getdents64, fd, records, sizeof records)) > 0)
            if (++count == 2) FAILS(syscall(SYS_getdents64, fd, records, 8), EINVAL);
        EQ(count, 4);
        OK(close(fd));
    }
}

static void a_child_shares_them(void) {
    int fd = OK(open("one", O_RDONLY));
    char *mapped = map(fd, READ_WRITE);
    reap(IN_CHILD(CHECK(names(getppid(), fd, "/one") && maps(getppid(), "/one") && maps(getpid(), "/one"));
                  CHECK(is_filled(mapped, LENGTH, OLD)); EQ(lseek(fd, 5, SEEK_SET), 5)));
    EQ(lseek(fd, 0, SEEK_CUR), 5);
    OK(munmap(mapped, LENGTH));
    OK(close(fd));
}

static void a_full_table(void) {
    struct rlimit limit = {200, 200};
    OK(setrlimit(RLIMIT_NOFILE, &limit));
    warm("one");
    int first = OK(open("one", O_RDONLY)), pair[2];
    while (pipe(pair) == 0) continue;
    while (dup(first) >= 0) continue;
    OK(close(first));
    for (int round = 0; round < ROUNDS; round++) {
        EQ(open("one", O_RDONLY), first);
        FAILS(open("one", O_RDONLY), EMFILE);
        FAILS(open("none", O_RDONLY), EMFILE);
        OK(close(first));
        FAILS(open("none", O_RDONLY), ENOENT);
    }
}

static void any_close_gives_up_a_record_lock(void) {
    struct flock lock = {.l_type = F_RDLCK}, test = {.l_type = F_WRLCK};
    int fd = OK(open("one", O_RDONLY));
    OK(fcntl(fd, F_SETLK, &lock));
    warm("two");
    OK(close(OK(open("one", O_RDONLY))));
    OK(fcntl(fd, F_OFD_GETLK, &test));
    EQ(test.l_type, F_UNLCK);
}

static void *open_in_turn(void *path) {
    for (int round = 0; round < 20; round++) {
        int fd = OK(open(path, O_RDONLY));
        char *mapped = map(fd, PROT_READ);
        if (round % 5 == 4) CHECK(names(getpid(), fd, path));
        OK(close(fd));
        CHECK(is_filled(mapped, LENGTH, OLD));
        OK(munmap(mapped, LENGTH));
    }
    return NULL;
}

static void *wait_for_byte(void *fd) {
    expect((long)fd, "x");
    return NULL;
}

static void threads(void) {
    int ends[2];
    OK(pipe(ends));
    pthread_t waiter = start_thread(wait_for_byte, ends[0]);
    warm("one");
    pthread_t other = start_thread(open_in_turn, (long)"two");
    open_in_turn("one");
    join(other);
    put(ends[1], "x");
    join(waiter);
}

static void actions(void) {
    struct sigaction action;
    for (int round = 0; round < 2; round++)
        for (int signal = SIGUSR1; signal <= SIGTERM; signal++) OK(sigaction(signal, NULL, &action));
    handle(SIGUSR2, count_signal, SA_RESETHAND);
    OK(sigaction(SIGUSR2, NULL, &action));
    CHECK(action.sa_sigaction == count_signal);
    // This one has not set the action itself.
    reap(IN_CHILD(for (int round = 0; round < ROUNDS; round++) OK(sigaction(SIGUSR2, NULL, &action));
                  CHECK(action.sa_sigaction == count_signal); raise(SIGUSR2); OK(sigaction(SIGUSR2, NULL, &action));
                  CHECK(action.sa_handler == SIG_DFL)));
}

// Only home reads this clock, and the call first waits for the deputy to open the file.
static void a_clock_of_homes(void) {
    struct timespec time;
    clockid_t clock;
    EQ(clock_getcpuclockid(getppid(), &clock), 0);
    warm("one");
    burn_cpu(120 * MS);
    OK(open("one", O_RDONLY));
    OK(clock_gettime(clock, &time));
}

static void replace(void) {
    make_file("new", NEW);
    OK(rename("new", "changing"));
}

static void forbid(void) { OK(chmod("changing", 0)); }

static void rewrite(void) {
    char bytes[LENGTH];
    fill(bytes, LENGTH, NEW);
    EQ(write(OK(open("changing", O_WRONLY)), bytes, LENGTH), LENGTH);
}

// Another process takes all room away, between an open and the next call.
static void a_lowered_limit(void) {
    int ends[2];
    handle(SIGUSR1, count_signal, SA_RESTART);
    OK(pipe(ends));
    struct rlimit limit = {ends[1] + 2, ends[1] + 2};
    pid_t limiter = IN_CHILD(expect(ends[0], "x"); sleep_for(20 * MS);
                             OK(prlimit(getppid(), RLIMIT_NOFILE, &limit, NULL)); OK(kill(getppid(), SIGUSR1)));
    warm("one");
    put(ends[1], "x");
    int fd = OK(open("one", O_RDONLY));
    while (!handled) continue;
    FAILS(open("one", O_RDONLY), EMFILE);
    CHECK(names(getpid(), fd, "/one"));
    reap(limiter);
}

// The change comes while this process computes, and a signal tells of it. On busy cores it may come before the open.
static void meet(void (*change)(void)) {
    int ends[2];
    struct stat before, opened, after;
    handle(SIGUSR1, count_signal, SA_RESTART);
    OK(pipe(ends));
    pid_t changer = IN_CHILD(expect(ends[0], "x"); sleep_for(20 * MS); change(); OK(kill(getppid(), SIGUSR1)));
    make_warm_file("changing");
    OK(stat("changing", &before));
    put(ends[1], "x");
    int fd = open("changing", O_RDONLY);
    if (fd < 0) {
        CHECK(errno == EACCES && change == forbid);
        return reap(changer);
    }
    OK(fstat(fd, &opened));
    char *mapped = map(fd, PROT_READ), bytes[LENGTH];
    while (!handled) continue;
    atomic_signal_fence(memory_order_seq_cst);
    uint64_t seed = change == rewrite || opened.st_ino != before.st_ino ? NEW : OLD;
    CHECK(is_filled(mapped, LENGTH, seed));
    reap(changer);
    reap(IN_CHILD(OK(fstat(fd, &after)); EQ(after.st_ino, opened.st_ino); EQ(read(fd, bytes, LENGTH), LENGTH);
                  CHECK(is_filled(bytes, LENGTH, seed))));
}

int main(void) {
    enter_scratch();
    make_warm_file("one");
    make_warm_file("two");
    void (*parts[])(void) = {numbers_flags_and_positions, a_listing_goes_on_at_home, a_child_shares_them, a_full_table,
                             any_close_gives_up_a_record_lock, threads, actions, a_lowered_limit, a_clock_of_homes};
    for (int i = 0; i < COUNT(parts); i++) reap(IN_CHILD(warm("one"); parts[i]()));
    void (*changes[])(void) = {replace, forbid, rewrite};
    for (int i = 0; i < COUNT(changes); i++) reap(IN_CHILD(meet(changes[i])));
    return passed();
}
