// Begins to read a file under /proc, waits for a line of input, and then prints what it reads next.
//   other PID   the `stat` of that process, opened under the name of its own by way of a child's mount
//   long        its `environ`, which it has made 600 MB long out of untouched memory
#include "check.h"
#include <sys/mount.h>

static int read_on(int fd) {
    char text[2048];
    EQ(read(fd, text, 1), 1);
    // The kernel now has to make the text anew, for whoever reads next.
    EQ(pread(fd, text, 1, 5), 1);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    getchar();
    ssize_t len = OK(read(fd, text, sizeof text));
    printf("read %.*s\n", (int)len, text);
    return 0;
}

static int open_other(const char *pid) {
    char own[64], other[64], through_child[128];
    int mounted[2];
    sprintf(own, "/proc/%d/stat", getpid());
    snprintf(other, sizeof other, "/proc/%s/stat", pid);
    OK(pipe(mounted));
    pid_t child = IN_CHILD({
        OK(unshare(CLONE_NEWUSER | CLONE_NEWNS));
        OK(mount(other, own, NULL, MS_BIND, NULL));
        OK(prctl(PR_SET_PDEATHSIG, SIGKILL));
        put(mounted[1], "!");
        pause();
    });
    expect(mounted[0], "!");
    sprintf(through_child, "/proc/%d/root%s", child, own);
    return OK(open(through_child, O_RDONLY));
}

static void lengthen_environment(char *name) {
    uint64_t zeros = (uint64_t)OK(mmap(NULL, 600 * MB, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    uint64_t code = (uint64_t)read_on, heap = (uint64_t)sbrk(0), arguments = (uint64_t)name;
    struct prctl_mm_map map = {.start_code = code, .end_code = code + 1, .start_data = code, .end_data = code + 1,
                               .start_brk = heap, .brk = heap, .start_stack = (uint64_t)&name, .exe_fd = -1,
                               .arg_start = arguments, .arg_end = arguments + strlen(name) + 1,
                               .env_start = zeros, .env_end = zeros + 600 * MB};
    OK(prctl(PR_SET_MM, PR_SET_MM_MAP, &map, sizeof map, 0));
}

int main(int argc, char **argv) {
    if (argc == 3) return read_on(open_other(argv[2]));
    lengthen_environment(argv[0]);
    // That has pinned this process, but not its child.
    reap(IN_CHILD(exit(read_on(OK(open("/proc/self/environ", O_RDONLY))))));
}
