// As adopted-zombie-time, if the zombie's parent had a seccomp filter of its own.
//
// $ roam run --on n1
//
// A parent with a filter leaves zombies behind. A process above them becomes a subreaper only then, and reaps them at once.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ROUNDS = 5, WORK = CLOCKS_PER_SEC / 10 };

// Its child computes, and it then takes on the filter. It ends when the subreaper is already waiting.
static void be_parent(int link) {
    if (fork() == 0) {
        while (clock() < WORK)
            for (volatile int i = 0; i < 100000; i++) {}
        _exit(0);
    }
    struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOWAIT);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow});
    _exit(write(link, "x", 1) != 1 || read(link, &(char){0}, 1) != 1 || usleep(100000));
}

int main(void) {
    int links[ROUNDS][2], missing = 0;
    pid_t parents[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, links[round])) return 2;
        if ((parents[round] = fork()) == 0) be_parent(links[round][1]);
        if (read(links[round][0], &(char){0}, 1) != 1) return 2;
    }
    if (prctl(PR_SET_CHILD_SUBREAPER, 1)) return 2;
    for (int round = 0; round < ROUNDS; round++) {
        struct rusage usage;
        if (write(links[round][0], "x", 1) != 1) return 2;
        for (int reaped = 0; reaped < 2; reaped++)
            if (wait4(-1, NULL, 0, &usage) != parents[round]) missing += !usage.ru_utime.tv_sec && usage.ru_utime.tv_usec + usage.ru_stime.tv_usec < WORK / 2;
    }
    printf("%d of %d adopted zombies lacked their time\n", missing, ROUNDS);
    return missing != 0;
}
