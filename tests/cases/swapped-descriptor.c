// Reads on in its own /proc/PID/stat while a child keeps swapping that for the keeper's, whose addresses only the keeper is shown.
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SWAPPED = 9, STACK_FIELD = 28 };

static int begin(const char *path) {
    int fd = open(path, O_RDONLY);
    if (read(fd, &(char){0}, 1) != 1) exit(2);
    return fd;
}

static unsigned long keepers_stack(char *text) {
    char *field = strstr(text, "keeper)");
    for (int number = 2; field && number < STACK_FIELD; number++) field = strchr(field + 1, ' ');
    return field ? strtoul(field, NULL, 10) : 0;
}

int main(int argc, char **argv) {
    char text[4096];
    int own = begin("/proc/self/stat"), keepers = begin(argv[1]);
    dup2(own, SWAPPED);
    pid_t child = syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0);
    if (child < 0) return 2;
    // That keeps it at home, where it is fast.
    if (child == 0) syscall(SYS_io_setup, 1, &(long){0});
    while (child == 0) dup2(own, SWAPPED), dup2(keepers, SWAPPED);
    unsigned long stack = 0;
    for (time_t start = time(NULL); !stack && time(NULL) < start + 10;) {
        memset(text, 0, sizeof text);
        if (pread(SWAPPED, text, sizeof text - 1, 1) > 0) stack = keepers_stack(text);
    }
    kill(child, SIGKILL);
    if (stack) return printf("the keeper's stack is at %#lx\n", stack), 1;
    return puts("the keeper's addresses were not shown"), 0;
}
