// A large threaded process keeps forking. It is sent SIGTERM, and once `kill` has returned each process of its group is, one by one.
#include <dirent.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 300 << 20, ROUNDS = 20, SURVIVED = 7 };

static void *fork_workers(void *unused) {
    for (;;) {
        if (!fork()) sleep(3), _exit(SURVIVED);
        (void)!write(STDOUT_FILENO, "", 1);
    }
}

static void be_parent(void) {
    char *pages = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pthread_t thread;
    setpgid(0, 0);
    madvise(pages, BYTES, MADV_NOHUGEPAGE);
    for (int at = 0; at < BYTES; at += 4096) pages[at] = 1;
    pthread_create(&thread, NULL, fork_workers, NULL);
    for (;;) pause();
}

// As `pkill -g` does.
static void sweep(pid_t group) {
    DIR *all = opendir("/proc");
    for (struct dirent *entry; (entry = readdir(all));) {
        pid_t pid = atoi(entry->d_name);
        if (pid > 0 && getpgid(pid) == group) kill(pid, SIGTERM);
    }
    closedir(all);
}

// The arguments are a command that runs this program without any.
int main(int count, char **words) {
    if (count == 1) be_parent();
    int survivors = 0, round = 0, ready[2];
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    for (; round < ROUNDS && !survivors; round++) {
        if (pipe(ready)) return 2;
        pid_t parent = fork();
        if (!parent) dup2(ready[1], STDOUT_FILENO), execvp(words[1], words + 1), _exit(2);
        (void)!read(ready[0], &(char){0}, 1);
        usleep(3000 + 700 * round);
        kill(parent, SIGTERM);
        sweep(parent);
        for (int status; wait(&status) > 0;) survivors += WIFEXITED(status) && WEXITSTATUS(status) == SURVIVED;
        close(ready[0]), close(ready[1]);
    }
    printf("in %d rounds, %d children were born after their parent's kill and ran on\n", round, survivors);
    return survivors > 0;
}
