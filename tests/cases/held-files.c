/* Uses the file `input` until a host has it cached, by reading it or by mapping it as the second argument says. Then:
 *   unlink, rename   takes its name, and fails unless the disk has that much more room at once
 *   lease            takes a write lease on it
 *   wait             looks at the folder `lock`, and waits for the file `end`, with `input` closed
 *   poll             the same, but reads `input` again once there is a file `moved`, and renames that to `closed`
 *   keep             the same with `input` open, which it reads now and then. It prints a sum of its bytes
 * `watch NAME` only waits for inotify to tell of the end of that file. */
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

static unsigned char buffer[1 << 16];

static long free_bytes(void) {
    struct statvfs disk;
    if (statvfs(".", &disk)) exit(2);
    return disk.f_bavail * disk.f_frsize;
}

static unsigned long sum_of(int file) {
    unsigned long sum = 0;
    for (long at = 0, len; (len = pread(file, buffer, sizeof buffer, at)) > 0; at += len)
        for (long index = 0; index < len; index++) sum = sum * 31 + buffer[index];
    return sum;
}

static int watch(const char *name) {
    struct pollfd events = {.fd = inotify_init(), .events = POLLIN};
    if (inotify_add_watch(events.fd, name, IN_DELETE_SELF) < 0 || puts("watching") < 0 || fflush(stdout)) return 2;
    return poll(&events, 1, 15000) != 1;
}

int main(int count, char **words) {
    if (count == 3 && !strcmp(words[1], "watch")) return watch(words[2]);
    struct stat input, lock;
    unsigned long sum = 0;
    if (count != 3 || stat("input", &input)) return 2;
    for (int round = 0; round < 4; round++) {
        int file = open("input", O_RDONLY);
        sum = sum_of(file);
        if (!strcmp(words[2], "map") && munmap(mmap(NULL, input.st_size, PROT_READ, MAP_PRIVATE, file, 0), input.st_size)) return 2;
        close(file);
    }
    if (!strcmp(words[1], "lease")) return fcntl(open("input", O_RDONLY), F_SETLEASE, F_WRLCK) != 0;
    int polls = !strcmp(words[1], "poll");
    if (polls || !strcmp(words[1], "wait") || !strcmp(words[1], "keep")) {
        int kept = strcmp(words[1], "keep") ? -1 : open("input", O_RDONLY);
        if (stat("lock", &lock) || close(creat("ready", 0644))) return 2;
        do {
            if (kept >= 0 && sum_of(kept) != sum) return 1;
            if (polls && !access("moved", F_OK)) {
                int file = open("input", O_RDONLY);
                if (sum_of(file) != sum || close(file) || close(open("input", O_RDONLY)) || rename("moved", "closed")) return 2;
            }
            usleep(200000);
        } while (access("end", F_OK));
        return printf("%lx\n", sum) < 0;
    }
    close(creat("empty", 0644));
    long before = free_bytes();
    if (strcmp(words[1], "rename") ? unlink("input") : rename("empty", "input")) return 2;
    return free_bytes() - before < input.st_size;
}
