// A reader at home that keeps a child's /proc/PID/stat open must see the time that the child uses away, however many calls it makes
// between its reads. The same goes for a duplicate of a signalfd, and for the other files of a zombie.
//
// $ roam run --on n1
//
// A parent that stays at home opens its child's stat and a signalfd, and makes many calls before it reads them.
#include "compute.h"
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

static int open_file(const char *format, pid_t child) {
    char path[64];
    sprintf(path, format, child, child);
    return open(path, O_RDONLY);
}

static double seconds_in_stat(int file) {
    char text[1024] = "";
    long user = 0, system = 0;
    if (pread(file, text, sizeof text - 1, 0) > 0)
        sscanf(text, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system);
    return (double)(user + system) / sysconf(_SC_CLK_TCK);
}

int main(int count, char **words) {
    if (count > 1) compute_a_second_and_exit();
    // This keeps the parent at home, and its child only until the exec.
    mlockall(MCL_FUTURE | MCL_ONFAULT);
    munlockall();
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGCHLD);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    int children = dup2(signalfd(-1, &signals, SFD_CLOEXEC), 40);
    pid_t child = fork();
    if (child == 0) _exit(execl(words[0], words[0], "compute", NULL));
    int kept = fcntl(open_file("/proc/%d/stat", child), F_DUPFD, 50);
    waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    for (int turn = 0; turn < 20000; turn++) getppid();

    struct signalfd_siginfo info;
    if (read(children, &info, sizeof info) != sizeof info) return 2;
    double seconds[4] = {seconds_in_stat(kept), (double)(info.ssi_utime + info.ssi_stime) / sysconf(_SC_CLK_TCK)};
    seconds[2] = seconds_in_stat(open_file("/proc/%d/task/%d/stat", child));
    if (fscanf(fdopen(open_file("/proc/%d/schedstat", child), "r"), "%lf", &seconds[3]) != 1) return 2;
    seconds[3] /= 1e9;
    printf("for 1 s, the kept stat gives %.2f s, the signalfd %.2f, the thread's stat %.2f and schedstat %.2f\n", seconds[0],
           seconds[1], seconds[2], seconds[3]);
    int is_wrong = 0;
    for (int index = 0; index < 4; index++) is_wrong |= seconds[index] < 0.7 || seconds[index] > 1.5;
    return is_wrong;
}
