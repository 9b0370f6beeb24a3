// memory-holder DESCRIPTORS WAY: starts 100 workers, takes so many descriptors, opens the last worker's memory and prints that one's
// PID. It writes there when the file `go` exists: `once`, `filtered` by a seccomp filter of its own, or `often` and before that too.
// Its status is 1 if the worker has missed a write.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

// Each write adds a letter, and the last a full stop.
static char written[1 << 20];

int main(int count, char **words) {
    int ends[2], worker = 0, status;
    char path[64];
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    if (setrlimit(RLIMIT_NOFILE, &limit) || pipe(ends)) return 2;
    for (int started = 0; started < 100; started++)
        if ((worker = fork()) == 0) close(ends[1]), _exit(read(ends[0], path, 1) || !strchr(written, '.'));
    for (int left = atoi(words[1]); left > 0; left--)
        if (dup(ends[0]) < 0) return 2;
    sprintf(path, "/proc/%d/mem", worker);
    int memory = open(path, O_RDWR);
    struct sock_fprog filter = {1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    if (!strcmp(words[2], "filtered") && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)))
        return 2;
    dprintf(1, "%d\n", worker);
    off_t next = (off_t)written;
    for (; access("go", F_OK); usleep(200))
        if (!strcmp(words[2], "often") && pwrite(memory, "x", 1, next++) != 1) return 1;
    if (pwrite(memory, ".", 1, next) != 1) return 1;
    close(ends[1]);
    return waitpid(worker, &status, 0) == worker && WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
