// random_opens FIRST_SEED SEQUENCES: opens, reads, lists and maps a few files again and again, as a host can without asking home.
// Now and then a file is renamed, replaced, rewritten or forbidden, the table of descriptors fills up, or the process forks.
// A child makes half of the changes while the process computes, and tells it by a signal. The transcript depends on the seeds alone.
#include "check.h"

enum { LINES = 12, STEPS = 25, LENGTH = 2 * PAGE, FIRST_FD = 3, LAST_FD = 8, ORDERS_FD = 70, WINDOWS = 4 };
#define WINDOW ((char *)0x20000000)

// Only the first two are ever mapped.
static const char *const names[] = {"a", "b", "c", "d/e", "link", "none", "d"};
static uint64_t seed, digest;
static bool is_mapped[WINDOWS];

static long below(long bound) { return next_random(&seed) % bound; }
static bool one_in(long chances) { return below(chances) == 0; }

static long note(long result) {
    digest = digest * 1000003 + (result == -1 ? -errno : result);
    return result;
}

static void replace(const char *name) {
    OK(close(create_filled("new", LENGTH, next_random(&seed))));
    OK(rename("new", name));
}

static void change(void) {
    char bytes[64];
    int fd;
    switch (below(5)) {
    case 0: replace(names[below(4)]); break;
    case 1: OK(renameat2(AT_FDCWD, "a", AT_FDCWD, "b", RENAME_EXCHANGE)); break;
    case 2: OK(chmod(names[below(4)], one_in(3) ? 0200 : 0600)); break;
    case 3: OK(unlink("link")), OK(symlink(names[2 + below(2)], "link")); break;
    default:
        // A write to a mapped file brings the process home.
        fd = OK(open(names[one_in(10) ? 0 : 2 + below(2)], O_WRONLY));
        fill(bytes, sizeof bytes, next_random(&seed));
        EQ(write(fd, bytes, sizeof bytes), sizeof bytes), OK(close(fd));
    }
    // So that the next read leaves a later time of last access.
    sleep_for(5 * MS);
}

static void use(int fd, bool may_map) {
    unsigned char bytes[100];
    struct stat status;
    long window = below(WINDOWS);
    switch (below(may_map ? 9 : 7)) {
    case 0: note(note(read(fd, bytes, 1 + below(sizeof bytes))) > 0 ? bytes[0] : 0); break;
    case 1: note(note(fstat(fd, &status)) == 0 ? status.st_mode : 0); break;
    // The positions in a folder differ from run to run.
    case 2: note(lseek(fd, may_map ? below(LENGTH) : 0, SEEK_SET)); break;
    case 3: note(syscall(SYS_getdents64, fd, bytes, 24 * (1 + below(3)))); break;
    case 4: note(fcntl(fd, F_GETFD)), note(fcntl(fd, F_GETFL)); break;
    case 5: note(fcntl(fd, F_SETFD, below(2))); break;
    case 6: note(ioctl(fd, one_in(2) ? FIOCLEX : FIONCLEX)); break;
    default:
        OK(mmap(WINDOW + window * LENGTH, LENGTH, one_in(2) ? PROT_READ : READ_WRITE, MAP_FIXED | MAP_PRIVATE, fd, 0));
        is_mapped[window] = true;
    }
}

static void visit(void) {
    long name = below(COUNT(names));
    int flags = below(2) * O_CLOEXEC, fd;
    flags |= one_in(4) * O_NONBLOCK, flags |= one_in(8) * O_DIRECTORY;
    if ((fd = note(open(names[name], flags))) < 0) return;
    for (long uses = below(4); uses > 0; uses--) use(fd, name < 2);
    if (fd > LAST_FD || !one_in(6)) note(close(fd));
}

// It opens a file meanwhile. On busy cores that may be after the change, so nothing of it is noted.
static void await_change(void) {
    struct stat before, after;
    long count = handled;
    OK(stat("a", &before));
    EQ(write(ORDERS_FD, &seed, sizeof seed), sizeof seed);
    int fd = open("a", O_RDONLY);
    bool is_old = fd >= 0 && OK(fstat(fd, &after)) == 0 && after.st_ino == before.st_ino;
    while (handled == count) continue;
    if (is_old) reap(IN_CHILD(OK(fstat(fd, &after)); EQ(after.st_ino, before.st_ino)));
    close(fd);
}

static void fill_table(void) {
    struct rlimit usual;
    OK(getrlimit(RLIMIT_NOFILE, &usual));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){FIRST_FD + below(3), usual.rlim_max}));
    for (int visits = 0; visits < 4; visits++) visit();
    OK(setrlimit(RLIMIT_NOFILE, &usual));
}

static void step(void) {
    struct stat status;
    long fd = FIRST_FD + below(LAST_FD - FIRST_FD + 1), window = below(WINDOWS);
    switch (below(70)) {
    case 0: change(); break;
    case 1: await_change(); break;
    case 2: fill_table(); break;
    case 3: note(dup2(FIRST_FD, fd)); break;
    case 4: note(status_of(IN_CHILD(use(fd, false); _exit(digest % 251)))); break;
    case 5: now(CLOCK_MONOTONIC); break;
    case 6 ... 11: use(fd, false); break;
    case 12 ... 19: note(close(fd)); break;
    case 20 ... 25: note(note(stat(names[below(COUNT(names))], &status)) == 0 ? status.st_mode : 0); break;
    case 26 ... 29: note(is_mapped[window] ? (unsigned char)WINDOW[window * LENGTH] : 0); break;
    case 30 ... 31: is_mapped[window] = OK(munmap(WINDOW + window * LENGTH, LENGTH)); break;
    default: visit();
    }
}

static void run_sequence(long number) {
    int ends[2];
    seed = number * 0x2545f4914f6cdd1d;
    dprintf(STDOUT_FILENO, "sequence %ld\n", number);
    OK(mkdir("d", 0700)), OK(symlink("c", "link")), OK(pipe(ends));
    for (int name = 0; name < 4; name++) replace(names[name]);
    handle(SIGUSR1, count_signal, SA_RESTART);
    pid_t changer = IN_CHILD(close(ends[1]); while (read(ends[0], &seed, sizeof seed) > 0) change(), kill(getppid(), SIGUSR1));
    OK(dup2(ends[1], ORDERS_FD)), OK(syscall(SYS_close_range, FIRST_FD, ORDERS_FD - 1, 0));
    for (int line = 1; line <= LINES; line++) {
        for (int steps = 0; steps < STEPS; steps++) step();
        dprintf(STDOUT_FILENO, "%d %lx\n", line, digest);
    }
    OK(close(ORDERS_FD));
    reap(changer);
}

int main(int argc, char **argv) {
    EQ(argc, 3);
    for (long number = atol(argv[1]); number < atol(argv[1]) + atol(argv[2]); number++) {
        enter_scratch();
        reap(IN_CHILD(run_sequence(number)));
        OK(nftw(scratch, remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    }
}
