// `PART LAUNCHER...` starts this program again as a guest, through the launcher, and plays the process outside its job.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { FIRST_FREE = 3, SPANS = 40, SPAN_NS = 10000000, MOST_LOOKS = 100000 };

// All that time, the file was open or it was not.
struct span {
    long from, to, is_open;
};

static volatile sig_atomic_t is_signalled;
static int from_guest, to_guest;

static void require(int holds, const char *otherwise) {
    if (!holds) puts(otherwise), exit(1);
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static char *map(const char *path, int mode, int protection, int flags) {
    int fd = open(path, mode);
    char *mapped = mmap(NULL, 1, protection, flags, fd, 0);
    close(fd);
    return mapped;
}

static void note_signal(int signal) { is_signalled = signal; }

static int guest(const char *part) {
    char byte;
    pid_t pid = getpid();
    signal(SIGUSR1, note_signal);
    if (!strcmp(part, "neighbour") && !fork()) {
        while (access("stored", F_OK)) continue;
        return 0;
    }
    for (int round = 0; round < 8; round++) map("table", O_RDONLY, PROT_READ, MAP_PRIVATE);
    volatile char *changing = map("changing", O_RDONLY, PROT_READ, MAP_PRIVATE);
    if (write(1, &pid, sizeof pid) < 0) return 1;
    if (!strcmp(part, "listed")) {
        struct span spans[SPANS];
        // The first file to stay open after a rush of short opens may show late: see docs/file-cache.md.
        for (clock_t began = clock(); clock() < began + CLOCKS_PER_SEC / 5;) continue;
        for (int i = 0; i < SPANS; i++) {
            spans[i].is_open = i % 2 ? close(FIRST_FREE) : open("table", O_RDONLY) == FIRST_FREE;
            for (spans[i].from = now(); (spans[i].to = now()) < spans[i].from + SPAN_NS;) continue;
        }
        return write(1, spans, sizeof spans) < 0;
    } else if (!strcmp(part, "idle")) {
        if (read(open("table", O_RDONLY), &byte, 1) != 1) return 1;
        while (!is_signalled) continue;
        return 0;
    } else if (!strcmp(part, "limited")) {
        return !(read(0, &byte, 1) == 1 && open("table", O_RDONLY) < 0 && errno == EMFILE);
    } else if (!strcmp(part, "squeezed")) {
        char *mapped = map("table", O_RDONLY, PROT_READ, MAP_PRIVATE);
        int fd = open("table", O_RDONLY);
        while (!is_signalled) continue;
        return !(dup2(fd, 0) == 0 && read(0, &byte, 1) == 1 && byte == *mapped && open("table", O_RDONLY) < 0);
    }
    while (access("stored", F_OK)) continue;
    return *changing != 'n' || wait(NULL) < 0;
}

static void watch_descriptors(pid_t pid) {
    static struct span looks[MOST_LOOKS], spans[SPANS];
    char link[64];
    int count = 0;
    sprintf(link, "/proc/%d/fd/%d", pid, FIRST_FREE);
    for (; count < MOST_LOOKS && !poll(&(struct pollfd){from_guest, POLLIN}, 1, 1); count++) {
        char target[256] = "";
        looks[count].from = now();
        looks[count].is_open = readlink(link, target, sizeof target - 1) > 0;
        looks[count].to = now();
        require(!*target || strstr(target, "/table"), "it showed a file that the guest never had");
    }
    require(read(from_guest, spans, sizeof spans) == sizeof spans, "the guest did not report");
    for (struct span *look = looks; look < looks + count; look++)
        for (struct span *span = spans; span < spans + SPANS; span++)
            require(look->from < span->from || look->to > span->to || look->is_open == span->is_open,
                    "/proc/PID/fd was behind the guest's clock");
}

static void limit(pid_t pid, rlim_t most) {
    require(!prlimit(pid, RLIMIT_NOFILE, &(struct rlimit){most, most}, NULL), "prlimit failed");
}

int main(int count, char **words) {
    if (!strcmp(words[1], "guest")) return guest(words[2]);
    char *part = words[1], *command[16] = {};
    int up[2], down[2], status, changing = creat("changing", 0644);
    unlink("stored");
    require(write(changing, "o", 1) == 1 && !close(changing) && !pipe(up) && !pipe(down), "cannot begin");
    pid_t pid, launcher = fork();
    if (!launcher) {
        dup2(down[0], 0), dup2(up[1], 1), closefrom(FIRST_FREE);
        memcpy(command, words + 2, (count - 2) * sizeof *words);
        memcpy(command + count - 2, (char *[]){words[0], "guest", part}, 3 * sizeof *words);
        return execvp(*command, command);
    }
    from_guest = up[0], to_guest = down[1], close(up[1]);
    require(read(from_guest, &pid, sizeof pid) == sizeof pid, "the guest did not start");
    if (!strcmp(part, "listed")) {
        watch_descriptors(pid);
    } else if (!strcmp(part, "idle")) {
        char link[64];
        sprintf(link, "/proc/%d/fd/%d", pid, FIRST_FREE);
        int looks = 0;
        while (access(link, F_OK) && ++looks < 2000) usleep(10000);
        kill(pid, SIGUSR1);
        require(looks < 2000, "the file never showed while the guest only computed");
    } else if (!strcmp(part, "limited")) {
        limit(pid, FIRST_FREE);
        require(write(to_guest, "x", 1) == 1, "the guest has gone");
    } else if (!strcmp(part, "squeezed")) {
        // The guest's opens succeed whether they come before this or after it.
        usleep(20000);
        limit(pid, FIRST_FREE + 1);
        kill(pid, SIGUSR1);
    } else {
        char *shared = map("changing", O_RDWR, PROT_WRITE, MAP_SHARED);
        usleep(100000);
        *shared = 'n';
        close(creat("stored", 0644));
    }
    require(waitpid(launcher, &status, 0) == launcher && status == 0, "the guest got a wrong answer, or was lost");
}
