// `allocate WAY MB` waits for a line, asks the kernel for that much memory or for a child, and prints what came of it.
// It touches none of the memory but a stack's, and checks that a child leaves no trace but its own.
#include "check.h"

#include <alloca.h>
#include <spawn.h>

static void *reserve(size_t size, int protection, int flags) {
    return mmap(NULL, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

static void *nothing(void *unused) { return unused; }

static void *sleep_on(void *unused UNUSED) {
    while (true) pause();
    return NULL;
}

static bool has_one_child(pid_t child) {
    if (child > 0) reap(child);
    int error = errno;
    FAILS(waitpid(-1, NULL, WNOHANG | __WALL), ECHILD);
    while (child > 0 && !handled) usleep(1000);
    EQ(handled, child > 0);
    errno = error;
    return child > 0;
}

static bool forks(void) {
    pid_t child = fork();
    if (child == 0) _exit(0);
    return has_one_child(child);
}

static bool succeeds(const char *way, size_t size) {
    if (!strcmp(way, "mmap")) return reserve(size, READ_WRITE, 0) != MAP_FAILED;
    if (!strcmp(way, "mprotect")) return mprotect(OK(reserve(size, PROT_NONE, 0)), size, READ_WRITE) == 0;
    if (!strcmp(way, "mremap")) return mremap(map_anonymous(PAGE), PAGE, size, MREMAP_MAYMOVE) != MAP_FAILED;
    if (!strcmp(way, "brk")) return sbrk(size) != (void *)-1;
    if (!strcmp(way, "stack")) {
        volatile char *stack = alloca(size);
        for (size_t left = size; left > 0; left -= PAGE) stack[left - 1] = 1;
        return true;
    }
    if (!strcmp(way, "thread")) {
        join(start_thread(nothing, 0));
        char *count = NULL, status[4096] = "";
        for (int fd; !count; close(fd)) {
            read_to_end(fd = OK(open("/proc/self/status", O_RDONLY)), status, sizeof status - 1);
            count = strstr(status, "Threads:\t2\n");
        }
        return true;
    }
    // A zombie's signal has been handled long ago, and must not come again.
    if (!strcmp(way, "beside-zombie")) {
        int go[2];
        OK(pipe(go));
        pid_t child = IN_CHILD(expect(go[0], "go"));
        for (int round = 0; round < 20; round++) sleep_for(MS);
        EQ(handled, 1);
        put(go[1], "go");
        reap(child);
        return true;
    }
    if (!strcmp(way, "sibling")) {
        if (OK(syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0)) == 0) _exit(0);
        return true;
    }
    if (!strcmp(way, "spawn")) {
        pid_t child;
        EQ(posix_spawnp(&child, "true", NULL, NULL, (char *[]){"true", NULL}, environ), 0);
        return has_one_child(child);
    }
    // The pieces merge into one mapping, for which a child is charged at once.
    if (!strcmp(way, "large-fork")) {
        char *start = OK(reserve(size, PROT_NONE, 0));
        for (char *piece = start; piece < start + size; piece += size / 4)
            OK(mmap(piece, size / 4, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    }
    return forks();
}

int main(int argc, char **argv) {
    EQ(argc, 3);
    handle(SIGCHLD, count_signal, SA_RESTART);
    if (!strcmp(argv[1], "beside-zombie")) {
        IN_CHILD();
        while (!handled) usleep(1000);
    }
    start_thread(sleep_on, 0);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    expect(STDIN_FILENO, "\n");
    const char *outcome = succeeds(argv[1], atol(argv[2]) * MB) ? "granted" : strerrorname_np(errno);
    dprintf(STDOUT_FILENO, "%s\n", outcome);
}
