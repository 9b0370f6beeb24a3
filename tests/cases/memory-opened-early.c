// Prints the PIDs of a worker and of its sibling, and writes to the worker's memory once `go` is there. With "early" it opens that
// at once, and with "link" only then, through a link. Its status is 0 if the worker has the word.
#include <fcntl.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int word;
static int ends[2];

static pid_t start(void) {
    pid_t child = fork();
    if (child == 0) close(ends[1]), _exit(read(ends[0], &(char){0}, 1) != 0 || word != 1);
    return child;
}

int main(int count, char **words) {
    if (pipe(ends)) return 2;
    pid_t worker = start(), sibling = start();
    char path[64];
    sprintf(path, "/proc/%d/mem", worker);
    int file = words[1][0] == 'e' ? open(path, O_RDWR) : -1, status;
    dprintf(1, "%d\n%d\n", worker, sibling);
    while (access("go", F_OK)) usleep(20000);
    if (file < 0 && symlink(path, "link") == 0) file = open("link", O_WRONLY);
    if (pwrite(file, &(int){1}, sizeof word, (off_t)&word) != sizeof word) return 2;
    close(ends[1]);
    return waitpid(worker, &status, 0) != worker || waitpid(sibling, NULL, 0) != sibling || status != 0;
}
