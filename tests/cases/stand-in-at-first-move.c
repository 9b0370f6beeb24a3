/* Starts jobs that open a named pipe once, and moves each. A writer comes and goes just as the keeper starts a thread. The status is 1
 * if a second writer then finds a reader, although the job has closed the pipe. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { SECONDS = 12, CLOSED = 9 };

static char *text_of(pid_t pid, const char *name) {
    static char text[4096];
    sprintf(text, "/proc/%d/%s", pid, name);
    int file = open(text, O_RDONLY), len = read(file, text, sizeof text - 1);
    if (len < 0 || close(file)) exit(2);
    text[len] = 0;
    return text;
}

static long links_of(int folder) {
    struct stat status;
    return fstat(folder, &status) ? -1 : (long)status.st_nlink;
}

static int finds_false_reader(char *program) {
    int ends[2], writer = -1;
    char text[40];
    if (pipe(ends)) exit(2);
    pid_t reader = fork();
    if (!reader) dup2(ends[1], CLOSED), execlp("roam", "roam", "run", program, "reader", NULL), _exit(2);
    close(ends[1]);
    while (!strstr(text_of(reader, "wchan"), "wait_for_partner") && !strstr(text_of(reader, "wchan"), "fifo_open")) usleep(10000);
    sprintf(text, "/proc/%d/task", atoi(strstr(text_of(reader, "status"), "TracerPid:") + strlen("TracerPid:")));
    int threads = open(text, O_PATH);
    sprintf(text, "%d", reader);
    pid_t mover = fork();
    if (!mover) dup2(2, 1), execlp("roam", "roam", "move", text, "n1", NULL), _exit(2);
    usleep(90000);
    for (long before = links_of(threads); links_of(threads) <= before && !waitpid(mover, NULL, WNOHANG);) {}
    close(open("fifo", O_WRONLY));
    if (read(ends[0], text, 1) != 1) exit(2);
    while (writer < 0 && !waitpid(mover, NULL, WNOHANG)) writer = open("fifo", O_WRONLY | O_NONBLOCK);
    kill(reader, SIGKILL);
    while (wait(NULL) > 0) {}
    close(threads), close(ends[0]);
    return writer >= 0;
}

int main(int count, char **words) {
    if (count > 1) return close(open("fifo", O_RDONLY)) || write(CLOSED, "", 1) != 1 || pause();
    int jobs = 0, found = 0;
    if (mkfifo("fifo", 0600)) return 2;
    for (time_t end = time(NULL) + SECONDS; !found && time(NULL) < end; jobs++) found = finds_false_reader(words[0]);
    printf("%d\n", jobs);
    return found;
}
