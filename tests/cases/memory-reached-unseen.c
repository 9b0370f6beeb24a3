// Prints the PIDs of a worker and of its sibling, and reads a word of the worker's once the pipe `go` has a writer. It opens that
// memory by a "link" or a "plain" name only then, or at once under a seccomp "filter". Its status is 0 if the word is right.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int word;
static int ends[2];

static pid_t start(void) {
    pid_t child = fork();
    if (child == 0) close(ends[1]), _exit(read(ends[0], &(char){0}, 1));
    return child;
}

int main(int count, char **words) {
    if (pipe(ends)) return 2;
    word = 5;
    int worker = start(), sibling = start(), file = -1, found = 0;
    char path[64], way = words[1][0];
    sprintf(path, "/proc/%d/mem", worker);
    if (way == 'f') {
        struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return 2;
        file = open(path, O_RDWR);
    }
    if (way == 'l' && symlink(path, "link")) return 2;
    dprintf(1, "%d\n%d\n", worker, sibling);
    if (open("go", O_RDONLY) < 0) return 2;
    if (file < 0) file = open(way == 'l' ? "link" : path, O_RDONLY);
    if (pread(file, &found, sizeof word, (off_t)&word) != sizeof word) return 2;
    close(ends[1]);
    while (wait(NULL) > 0) {}
    return found != word;
}
