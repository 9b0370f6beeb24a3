// What one process of a job learns of another, or does to it, concerns the program and not its deputy.
#include "check.h"

static char text[MB];
static long in_data = 1;

static char *view_of(pid_t pid, const char *name) {
    snprintf(text, sizeof text, "/proc/%d/%s", pid, name);
    int fd = OK(open(text, O_RDONLY));
    text[read_to_end(fd, text, sizeof text - 1)] = 0;
    OK(close(fd));
    return text;
}

static int down[2], up[2];

// Starts a child that changes its memory, computes, and answers each "?" by trying to map 64 MB.
static pid_t start_child(char *title) {
    pid_t child = IN_CHILD({
        in_data = 2;
        strcpy(title, "busy");
        fill(map_anonymous(16 * MB), 16 * MB, 1);
        burn_cpu(100 * MS);
        put(up[1], "ready");
        expect(down[0], "?");
        bool fits = mmap(NULL, 64 * MB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
        _exit(fits ? in_data : 0);
    });
    expect(up[0], "ready");
    return child;
}

static int last_word(pid_t child) {
    put(down[1], "?");
    return WEXITSTATUS(status_of(child));
}

int main(int argc UNUSED, char **argv) {
    OK(pipe(down)), OK(pipe(up));
    burn_cpu(100 * MS);

    pid_t child = start_child(argv[0]);
    TEXT_EQ(view_of(child, "cmdline"), "busy");
    BETWEEN(atol(strstr(view_of(child, "status"), "VmRSS:") + 6), 16 * 1024, 64 * 1024);
    long user, system;
    char *after_name = strrchr(view_of(child, "stat"), ')');
    EQ(sscanf(after_name, ") %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system), 2);
    CHECK(user + system >= 8);
    struct rlimit tight = {48 * MB, RLIM_INFINITY};
    OK(prlimit(child, RLIMIT_AS, &tight, NULL));
    EQ(last_word(child), 0);

    long value = 0;
    struct iovec here = {&value, sizeof value}, there = {&in_data, sizeof in_data};
    child = start_child(argv[0]);
    EQ(process_vm_readv(child, &here, 1, &there, 1, 0), sizeof value);
    EQ(value++, 2);
    EQ(process_vm_writev(child, &here, 1, &there, 1, 0), sizeof value);
    EQ(last_word(child), 3);

    child = start_child(argv[0]);
    snprintf(text, sizeof text, "/proc/%d/mem", child);
    EQ(pread(OK(open(text, O_RDONLY)), &value, sizeof value, (long)&in_data), sizeof value);
    EQ(value, 2);
    EQ(last_word(child), 2);
    return passed();
}
