// Asks about a file until a host would know the answers, has another process change it, and asks once more.
//   changing_answers                     every change but the last, by a child or by the process itself
//   changing_answers list                the names of the changes
//   changing_answers CHANGE COMMAND...   one change, in this folder; COMMAND, which ends in this program, does the asking
#include "check.h"
#include <sys/mount.h>

enum { LENGTH = 40000 };

// `link` leads to `top/sub`.
#define PATH "link/file"
#define REAL "top/sub/file"

typedef struct {
    struct stat by_path, by_descriptor, folder, here;
    int errors[4];
    long length, end;
    char bytes[64], last[64];
} Answers;

static int error_of(long result) { return result < 0 ? errno : 0; }

static void ask(int fd, Answers *answers) {
    memset(answers, 0, sizeof *answers);
    answers->errors[0] = error_of(stat(PATH, &answers->by_path));
    answers->errors[1] = error_of(lstat("top/sub", &answers->folder));
    answers->errors[2] = error_of(access(PATH, X_OK));
    answers->errors[3] = error_of(access("link/absent", F_OK));
    OK(stat(".", &answers->here));
    OK(fstat(fd, &answers->by_descriptor));
    answers->end = OK(lseek(fd, 0, SEEK_END));
    OK(lseek(fd, 0, SEEK_SET));
    answers->length = OK(read(fd, answers->bytes, sizeof answers->bytes));
    OK(pread(fd, answers->last, sizeof answers->last, LENGTH - 32));
}

// The same, by calls that no host answers.
static void ask_home(int here, int fd, Answers *answers) {
    memset(answers, 0, sizeof *answers);
    answers->errors[0] = error_of(fstatat(here, PATH, &answers->by_path, 0));
    answers->errors[1] = error_of(fstatat(here, "top/sub", &answers->folder, AT_SYMLINK_NOFOLLOW));
    answers->errors[2] = error_of(syscall(SYS_faccessat, here, PATH, X_OK));
    answers->errors[3] = error_of(syscall(SYS_faccessat, here, "link/absent", F_OK));
    OK(fstatat(here, ".", &answers->here, 0));
    OK(fstatat(fd, "", &answers->by_descriptor, AT_EMPTY_PATH | AT_NO_AUTOMOUNT));
    answers->end = answers->by_descriptor.st_size;
    answers->length = OK(preadv(fd, &(struct iovec){answers->bytes, sizeof answers->bytes}, 1, 0));
    OK(preadv(fd, &(struct iovec){answers->last, sizeof answers->last}, 1, LENGTH - 32));
}

static int writer = -1;
static char *mapped;

static void create(const char *path) { close(create_filled(path, 100, 2)); }
static void write_to(void) { put(writer = OK(open(REAL, O_WRONLY)), "new"); }
static void append(void) { put(writer = OK(open(REAL, O_WRONLY | O_APPEND)), "more"); }
static void write_by_other_name(void) { put(writer = OK(open("other/alias", O_WRONLY)), "new"); }
static void cut(void) { OK(truncate(REAL, 10)); }
static void write_through_mapping(void) {
    writer = OK(open(REAL, O_RDWR));
    mapped = OK(mmap(NULL, LENGTH, READ_WRITE, MAP_SHARED, writer, 0));
    close(writer);
    writer = -1;
    // Home has looked at the open by then, and nothing tells it of the write.
    sleep_for(50 * MS);
    mapped[3]++;
}
static void write_and_unmap(void) { write_through_mapping(), OK(munmap(mapped, LENGTH)), mapped = NULL; }
static void change_mode(void) { OK(chmod(REAL, 0700)); }
static void close_folder(void) { OK(chmod("top/sub", 0600)); }
static void set_atime(void) { OK(utimensat(AT_FDCWD, REAL, (struct timespec[]){{1, 0}, {0, UTIME_OMIT}}, 0)); }
static void set_mtime(void) { OK(utimensat(AT_FDCWD, REAL, (struct timespec[]){{0, UTIME_OMIT}, {1, 0}}, 0)); }
static void touch_folder(void) { OK(utimensat(AT_FDCWD, "top/sub", (struct timespec[]){{1, 0}, {0, UTIME_OMIT}}, 0)); }
static void remove_it(void) { OK(unlink(REAL)); }
static void remove_other_name(void) { OK(unlink("other/alias")); }
static void rename_it(void) { OK(rename(REAL, "other/moved")); }
static void replace(void) { create("other/new"), OK(rename("other/new", REAL)); }
static void rename_folder(void) { OK(rename("top/sub", "other/sub")); }
static void swap_ancestor(void) { OK(renameat2(AT_FDCWD, "top", AT_FDCWD, "other", RENAME_EXCHANGE)); }
static void redirect_link(void) { OK(symlink("other", "other/link")), OK(rename("other/link", "link")); }
static void create_absent(void) { create("top/sub/absent"); }
static void mount_over(void) { OK(mount("none", "top/sub", "tmpfs", 0, NULL)); }

#define CHANGE(function) {#function, function}
static const struct {
    const char *name;
    void (*make)(void);
} changes[] = {
    CHANGE(write_to), CHANGE(append), CHANGE(write_by_other_name), CHANGE(cut), CHANGE(write_through_mapping),
    CHANGE(write_and_unmap), CHANGE(change_mode), CHANGE(close_folder), CHANGE(set_atime), CHANGE(set_mtime),
    CHANGE(touch_folder), CHANGE(remove_it), CHANGE(remove_other_name), CHANGE(rename_it), CHANGE(replace),
    CHANGE(rename_folder), CHANGE(swap_ancestor), CHANGE(redirect_link), CHANGE(create_absent), CHANGE(mount_over),
};

static void lay_out(void) {
    char folder[] = "case.XXXXXX";
    OK(chdir(mkdtemp(folder)));
    OK(mkdir("top", 0700)), OK(mkdir("top/sub", 0700)), OK(mkdir("other", 0700));
    close(create_filled(REAL, LENGTH, 1));
    OK(symlink("top/sub", "link")), OK(link(REAL, "other/alias"));
    // So that the first read is later than the last change, even by a coarse clock.
    sleep_for(20 * MS);
}

static void wait_for_word(int fd) { EQ(read(fd, &(char){0}, 1), 1); }

static void change_when_told(int change, int from, int to) {
    wait_for_word(from);
    changes[change].make();
    put(to, "!");
    // A writer that has gone would be found out more easily.
    wait_for_word(from);
}

static void ask_around_change(int change, int to, int from) {
    int here = OK(open(".", O_PATH)), fd = OK(open(PATH, O_RDONLY));
    Answers before, after, truth;
    for (int i = 0; i < (getenv("CHANGE") ? 100 : 4); i++) ask(fd, &before);
    if (to < 0) changes[change].make();
    else put(to, "?"), wait_for_word(from);
    ask(fd, &after);
    ask_home(here, fd, &truth);
    // The reads in between have been accesses.
    Answers seen = after;
    if (after.by_descriptor.st_atim.tv_sec <= after.by_descriptor.st_ctim.tv_sec)
        seen.by_path.st_atim = truth.by_path.st_atim, seen.by_descriptor.st_atim = truth.by_descriptor.st_atim;
    if (memcmp(&seen, &truth, sizeof truth) != 0) FAIL("an answer after %s is wrong", changes[change].name);
    if (memcmp(&after, &before, sizeof before) == 0) FAIL("%s changed nothing", changes[change].name);
    // And the new answers hold, the time of last access included.
    sleep_for(10 * MS);
    for (int i = 0; i < 3; i++) ask(fd, &after);
    ask_home(here, fd, &truth);
    if (memcmp(&after, &truth, sizeof truth) != 0) FAIL("a later answer after %s is wrong", changes[change].name);
    if (to >= 0) put(to, ".");
    close(fd), close(here);
}

static void tidy(void) {
    if (mapped) OK(munmap(mapped, LENGTH));
    close(writer);
    mapped = NULL, writer = -1;
    chmod("top/sub", 0700);
}

static void run(int change, bool by_child, char **command) {
    int asks[2], tells[2];
    lay_out();
    OK(pipe(asks)), OK(pipe(tells));
    pid_t child = by_child ? IN_CHILD(change_when_told(change, asks[0], tells[1])) : 0;
    if (command) {
        OK(dup2(asks[1], 20)), OK(dup2(tells[0], 21));
        OK(setenv("CHANGE", changes[change].name, 1));
        OK(execvp(command[0], command));
    }
    ask_around_change(change, by_child ? asks[1] : -1, tells[0]);
    if (by_child) reap(child);
    tidy();
    close(asks[0]), close(asks[1]), close(tells[0]), close(tells[1]);
    OK(chdir(".."));
}

static void same_name_elsewhere(void) {
    struct stat status;
    OK(mkdir("one", 0700)), OK(mkdir("two", 0700));
    close(create_filled("one/file", 1, 1)), close(create_filled("two/file", 2, 1));
    for (int round = 0; round < 4; round++) {
        OK(chdir(round % 2 ? "two" : "one"));
        for (int i = 0; i < 10; i++) OK(stat("file", &status)), EQ(status.st_size, 1 + round % 2);
        OK(chdir(".."));
    }
    OK(mkdir("gone", 0700)), OK(chdir("gone"));
    for (int i = 0; i < 10; i++) OK(stat(".", &status));
    OK(rmdir("../gone"));
    OK(stat(".", &status)), EQ(status.st_nlink, 0);
    OK(chdir(scratch));
}

// No event tells of these writes, so the file must not have been lent at all.
static void mapped_before(void) {
    int fd = create_filled("mapped", PAGE, 1);
    char *bytes = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0)), seen;
    close(fd);
    fd = OK(open("mapped", O_RDONLY));
    sleep_for(20 * MS);
    for (int i = 0; i < 20; i++) *bytes = i, EQ(pread(fd, &seen, 1, 0), 1), EQ(seen, i);
    OK(munmap(bytes, PAGE));
}

static void kernels_own_files(void) {
    char first[64] = "", later[64] = "";
    int fd = OK(open("/proc/sys/kernel/random/uuid", O_RDONLY));
    for (int i = 0; i < 20; i++) {
        OK(pread(fd, first, sizeof first, 0)), OK(pread(fd, later, sizeof later, 0));
        CHECK(strcmp(first, later) != 0);
    }
}

static void own_identity(void) {
    int ready[2], done[2];
    OK(pipe(ready)), OK(pipe(done));
    pid_t parent = IN_CHILD({
        pid_t first = getpid();
        IN_CHILD({
            for (int i = 0; i < 20; i++) EQ(getppid(), first), getegid();
            if (geteuid() == 0) OK(setegid(77)), EQ(getegid(), 77);
            put(ready[1], "!"), wait_for_word(done[0]);
            put(ready[1], getppid() == first ? "n" : "y");
        });
        wait_for_word(ready[0]);
    });
    reap(parent);
    close(ready[1]);
    put(done[1], "!"), expect(ready[0], "y");
}

static int change_named(const char *name) {
    for (int change = 0; change < COUNT(changes); change++)
        if (strcmp(changes[change].name, name) == 0) return change;
    FAIL("there is no change %s", name);
}

int main(int argc, char **argv) {
    if (getenv("CHANGE")) return ask_around_change(change_named(getenv("CHANGE")), 20, 21), passed();
    if (argc == 2) {
        for (int change = 0; change < COUNT(changes); change++) puts(changes[change].name);
        return 0;
    }
    if (argc > 2) run(change_named(argv[1]), true, argv + 2);
    enter_scratch();
    for (int change = 0; change < COUNT(changes) - 1; change++) run(change, change % 2, NULL);
    same_name_elsewhere();
    mapped_before();
    kernels_own_files();
    own_identity();
    return passed();
}
