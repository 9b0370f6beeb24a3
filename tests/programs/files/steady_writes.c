// After many writes to one descriptor, the next is still a write like any other, and a close is still the last one.
#include "check.h"
#include <sys/file.h>

enum { MANY = 12 };

static int written_often(int fd) {
    for (int i = 0; i < MANY; i++) put(fd, "#");
    return fd;
}

static int busy_file(const char *name) { return written_often(OK(open(name, O_RDWR | O_CREAT | O_TRUNC, 0700))); }

static long size_of(const char *name) {
    struct stat status;
    OK(stat(name, &status));
    return status.st_size;
}

static void offsets_and_flags(void) {
    int fd = busy_file("one");
    EQ(pwrite(fd, "ab", 2, 1), 2);
    FAILS(pwrite(fd, "ab", 2, -1), EINVAL);
    EQ(lseek(fd, 0, SEEK_CUR), MANY);
    OK(lseek(fd, 0, SEEK_SET));
    expect(fd, "#ab#");
    OK(fcntl(fd, F_SETFL, O_APPEND));
    put(fd, "!");
    EQ(size_of("one"), MANY + 1);
    OK(close(fd));
    FAILS(write(fd, "!", 1), EBADF);
}

static void *replace(void *fd) { return (void *)(long)OK(dup2(OK(creat("other", 0600)), (long)fd)); }

static void replacement(void) {
    int fd = busy_file("one");
    replace((void *)(long)fd);
    put(fd, "!");
    EQ(size_of("other"), 1);
    join(start_thread(replace, written_often(fd)));
    put(fd, "!");
    EQ(size_of("other"), 1);
    EQ(size_of("one"), MANY);
}

static void locks(void) {
    int fd = busy_file("one"), other = OK(open("one", O_RDONLY));
    OK(flock(fd, LOCK_EX));
    OK(close(written_often(fd)));
    OK(flock(other, LOCK_EX | LOCK_NB));

    OK(lockf(fd = busy_file("two"), F_LOCK, 0));
    written_often(fd);
    reap(IN_CHILD(FAILS(lockf(fd, F_TLOCK, 0), EAGAIN)));

    reap(IN_CHILD(OK(flock(written_often(busy_file("three")), LOCK_EX))));
    OK(flock(OK(open("three", O_RDONLY)), LOCK_EX | LOCK_NB));
}

static void running_what_was_written(void) {
    reap(IN_CHILD({
        int fd = OK(open("script", O_WRONLY | O_CREAT | O_CLOEXEC, 0700));
        put(fd, "#!/bin/sh\n");
        OK(close(written_often(fd)));
        OK(execl("script", "script", NULL));
    }));
}

static void pipes(void) {
    int ends[2];
    char bytes[PAGE] = "";
    OK(pipe2(ends, O_NONBLOCK));
    OK(close(written_often(ends[1])));
    EQ(read(ends[0], bytes, PAGE), MANY);
    EQ(read(ends[0], bytes, PAGE), 0);

    OK(pipe(ends));
    written_often(ends[1]);
    pid_t reader = IN_CHILD({
        OK(close(ends[1]));
        sleep_for(50 * MS);
        for (long left = MANY + 20 * PAGE; left > 0;) left -= OK(read(ends[0], bytes, PAGE));
    });
    for (int i = 0; i < 20; i++) EQ(write(ends[1], bytes, PAGE), PAGE);
    reap(reader);

    handle(SIGPIPE, count_signal, 0);
    written_often(ends[1]);
    OK(close(ends[0]));
    FAILS(write(ends[1], "!", 1), EPIPE);
    EQ(handled--, 1);
}

static void size_limit(void) {
    reap(IN_CHILD({
        handle(SIGXFSZ, count_signal, 0);
        int fd = busy_file("one");
        OK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){2 * MANY, 2 * MANY}));
        FAILS(write(written_often(fd), "!", 1), EFBIG);
        EQ(handled, 1);
    }));
}

static void silence_after_wait(void) {
    OK(close(busy_file("one")));
    pid_t child = IN_CHILD(for (int fd = busy_file("one");;) put(fd, "#"));
    for (int i = 0, signals[] = {SIGSTOP, SIGKILL}; i < COUNT(signals); i++) {
        for (long enough = size_of("one") + 2 * MANY; size_of("one") < enough;) sleep_for(MS);
        OK(kill(child, signals[i]));
        EQ(waitpid(child, NULL, WUNTRACED), child);
        long size = size_of("one");
        sleep_for(20 * MS);
        EQ(size_of("one"), size);
        kill(child, SIGCONT);
    }
}

// Last, since roam is more careful with a job from then on.
static void shared_table(void) {
    int fd = busy_file("one"), there[2], back[2];
    OK(pipe(there)), OK(pipe(back));
    pid_t child = OK(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
    if (child == 0) {
        expect(there[0], "?");
        replace((void *)(long)fd);
        put(back[1], "!");
        expect(there[0], "?");
        _exit(0);
    }
    written_often(fd);
    put(there[1], "?");
    expect(back[0], "!");
    put(fd, "!");
    EQ(size_of("other"), 1);
    put(there[1], "?");
    reap(child);
}

int main(void) {
    // On a disk, where /tmp may be in memory.
    CHECK(mkdtemp(strcpy(scratch, "/home/scratch.XXXXXX")));
    OK(chdir(scratch));
    offsets_and_flags();
    replacement();
    locks();
    running_what_was_written();
    pipes();
    size_limit();
    silence_after_wait();
    shared_table();
    return passed();
}
