// A descriptor that has been read many times has the right position for whoever else comes to share it.
#include "records.h"
#include <spawn.h>
#include <sys/sendfile.h>

enum { WARM = 20, READERS = 3, EACH = 50 };

static int open_warm(void) {
    int fd = OK(open("records", O_RDONLY));
    expect_records(fd, 0, WARM);
    return fd;
}

static void duplicates(void) {
    int fd = open_warm(), copies[] = {fd, OK(dup(fd)), OK(dup2(fd, 30)), OK(fcntl(fd, F_DUPFD_CLOEXEC, 40))};
    for (int turn = 0; turn < 12; turn++) expect_records(copies[turn % 4], WARM + turn * 3, 3);
    FAILS(dup2(-1, 30), EBADF);
    for (int turn = 12; turn < 24; turn++) expect_records(copies[turn % 4], WARM + turn * 3, 3);
    for (int i = 0; i < 4; i++) expect_records(copies[i], WARM + 72 + i * 3, 3), close(copies[i]);
}

static void reused_numbers(void) {
    for (int way = 0; way < 3; way++) {
        int fd = open_warm(), ends[2];
        if (way == 0) close(fd);
        if (way == 1) OK(syscall(SYS_close_range, fd, fd, 0));
        OK(pipe(ends));
        OK(dup2(ends[0], fd));
        put(ends[1], "pipe"), expect(fd, "pipe");
        FAILS(lseek(fd, 0, SEEK_CUR), ESPIPE);
        close(fd), close(ends[0]), close(ends[1]);
    }
}

static void take_turns(int fd, int to, int from, int parity) {
    for (int turn = parity; turn < 6; turn += 2) {
        if (turn > 0) expect(from, "!");
        expect_records(fd, WARM + turn * 5, 5);
        put(to, "!");
    }
}

static void forked_and_sent(void) {
    int pair[2], fd = open_warm();
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    pid_t child = IN_CHILD(take_turns(fd, pair[1], pair[1], 1));
    take_turns(fd, pair[0], pair[0], 0), expect(pair[0], "!");
    reap(child), close(fd);

    child = IN_CHILD(take_turns(pass_descriptor(pair[1], -1), pair[1], pair[1], 1));
    pass_descriptor(pair[0], fd = open_warm());
    take_turns(fd, pair[0], pair[0], 0);
    reap(child), close(fd), close(pair[0]), close(pair[1]);
}

static void *sum_records(void *fd) {
    long sum = 0;
    for (int i = 0; i < EACH; i++) sum += next_record((long)fd), close(OK(dup(0)));
    return (void *)sum;
}

// With nothing to order them, each record is still read once.
static void racing(void) {
    int fd = open_warm(), sums[2];
    long sum = 0, count = 2 * READERS * EACH, part;
    pthread_t threads[READERS];
    pid_t children[READERS];
    for (int i = 0; i < READERS; i++) threads[i] = start_thread(sum_records, fd);
    for (int i = 0; i < READERS; i++) sum += join(threads[i]);
    OK(pipe(sums));
    for (int i = 0; i < READERS; i++)
        children[i] = IN_CHILD(part = (long)sum_records((void *)(long)fd), OK(write(sums[1], &part, sizeof part)));
    for (int i = 0; i < READERS; i++) sum += next_record(sums[0]), reap(children[i]);
    EQ(sum, count * WARM + count * (count - 1) / 2);
    EQ(next_record(fd), WARM + count);
    close(fd), close(sums[0]), close(sums[1]);
}

static void new_programs(char *program) {
    char *arguments[] = {program, "from-30", NULL};
    reap(IN_CHILD(OK(dup2(open_warm(), 30)), OK(execv("/proc/self/exe", arguments))));
    pid_t child;
    int fd = open_warm();
    OK(dup2(fd, 30)), close(fd);
    EQ(posix_spawn(&child, "/proc/self/exe", NULL, NULL, arguments, environ), 0);
    reap(child);
    expect_records(30, 2 * WARM, 5), close(30);
}

static void other_calls(void) {
    int fd = open_warm(), ends[2];
    char name[32], text[256] = "";
    long one, two;
    sprintf(name, "/proc/self/fdinfo/%d", fd);
    int info = OK(open(name, O_RDONLY));
    expect_records(fd, WARM, 5);
    OK(read(info, text, sizeof text - 1));
    EQ(atol(text + strlen("pos:")), (WARM + 5) * 8);
    OK(pipe(ends));
    EQ(sendfile(ends[1], fd, NULL, 8), 8), EQ(next_record(ends[0]), WARM + 5);
    expect_records(fd, WARM + 6, 5);
    EQ(readv(fd, (struct iovec[]){{&one, 8}, {NULL, 0}, {&two, 8}}, 3), 16), EQ(one, WARM + 11), EQ(two, WARM + 12);
    FAILS(read(fd, (void *)PAGE, 8), EFAULT), FAILS(lseek(fd, -MB, SEEK_CUR), EINVAL), FAILS(pread(fd, &one, 8, -8), EINVAL);
    FAILS(write(fd, "x", 1), EBADF), CHECK(!isatty(fd) && errno == ENOTTY);
    expect_records(fd, WARM + 13, 5);
    EQ(lseek(fd, -4, SEEK_END), RECORDS * 8 - 4), EQ(read(fd, &one, 8), 4), EQ(read(fd, &one, 8), 0);
    EQ(lseek(fd, MB, SEEK_CUR), RECORDS * 8 + MB), EQ(read(fd, &one, 8), 0);

    static long all[RECORDS + 1];
    EQ(lseek(fd, 8, SEEK_SET), 8), EQ(read(fd, all, sizeof all), (RECORDS - 1) * 8);
    for (long number = 1; number < RECORDS; number++) EQ(all[number - 1], number);
    close(fd), close(info), close(ends[0]), close(ends[1]);
}

int main(int argc, char **argv) {
    if (argc > 1) return expect_records(30, WARM, WARM), 0;
    enter_scratch();
    write_records();
    duplicates();
    reused_numbers();
    forked_and_sent();
    racing();
    new_programs(argv[0]);
    other_calls();
    return passed();
}
