// Does what one thread too many would show in. Prints the first thing that differs from a native run.
#include <dirent.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void expect(int holds, const char *otherwise) {
    if (!holds)
        puts(otherwise), exit(1);
}

static void count_threads(void) {
    char line[200];
    int counted = 0, listed = 0;
    for (FILE *status = fopen("/proc/self/status", "r"); fgets(line, sizeof line, status);)
        sscanf(line, "Threads: %d", &counted);
    expect(counted == 1, "another count of threads");
    DIR *folder = opendir("/proc/self/task");
    for (struct dirent *entry; (entry = readdir(folder));)
        listed += entry->d_name[0] != '.';
    expect(listed == 1, "another list of threads");
}

int main(void) {
    int ends[2], status;
    expect(pipe(ends) == 0, "no pipe");
    pid_t child = fork();
    if (child == 0) {
        raise(SIGSTOP);
        close_range(ends[1], ends[1], CLOSE_RANGE_UNSHARE);
        pause();
    }
    expect(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status), "no stop");
    kill(child, SIGCONT);
    close(ends[1]);
    alarm(20);
    expect(read(ends[0], &status, 1) == 0, "no end of the pipe");
    kill(child, SIGTERM);
    expect(waitpid(child, &status, 0) == child && WTERMSIG(status) == SIGTERM, "another end");
    count_threads();
    return 0;
}
