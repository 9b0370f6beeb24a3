// A child that has been born outlives its parent. Instead, when a parent that is away is killed in the middle of a fork, the
// child is killed too. So is one of posix_spawn that has already emptied its output file, and whose command then never runs.
//
// $ roam run --on n1
//
// Kills parents that are making children, and as a subreaper sees what becomes of the orphans.
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define PARENTS 40

static int kill_and_count_killed_orphans(pid_t parent, const char *fifo) {
    int status, killed = 0;
    kill(parent, SIGKILL);
    waitpid(parent, NULL, 0);
    int writer = fifo ? open(fifo, O_RDWR) : -1;
    while (wait(&status) > 0)
        killed += WIFSIGNALED(status);
    close(writer);
    return killed;
}

// The child empties its output file, and then waits for somebody to open its input.
static void spawn(void) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, "/tmp/result", O_WRONLY | O_TRUNC, 0);
    posix_spawn_file_actions_addopen(&actions, 0, "/tmp/input", O_RDONLY, 0);
    posix_spawn(&(pid_t){0}, "/bin/echo", &actions, NULL, (char *[]){"echo", "new", NULL}, environ);
    _exit(0);
}

static long result_bytes(void) {
    struct stat status;
    return stat("/tmp/result", &status) ? -1 : status.st_size;
}

int main(void) {
    if (prctl(PR_SET_CHILD_SUBREAPER, 1))
        return 2;
    int killed = 0;
    for (int round = 0; round < PARENTS; round++) {
        pid_t parent = fork();
        while (parent == 0) {
            if (fork() == 0)
                _exit(0);
            wait(NULL);
        }
        usleep(30000 + rand() % 5000);
        killed += kill_and_count_killed_orphans(parent, NULL);
    }

    mkfifo("/tmp/input", 0600);
    int result = creat("/tmp/result", 0600);
    if (write(result, "old\n", 4) != 4 || close(result))
        return 2;
    pid_t parent = fork();
    if (parent == 0)
        spawn();
    while (result_bytes() != 0)
        usleep(10000);
    int is_spawn_killed = kill_and_count_killed_orphans(parent, "/tmp/input");
    printf("%d killed parents took %d children of fork with them; a child of posix_spawn %s, and left %ld of 4 bytes\n", PARENTS,
           killed, is_spawn_killed ? "was killed" : "lived", result_bytes());
    return killed || is_spawn_killed || result_bytes() != 4;
}
