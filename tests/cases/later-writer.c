// Has a new process map and read each file: when it has long been unchanged, after a write through a shared mapping, and
// again after a second write to the same page. Exits 0 if each found the latest number.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 4096, SETTLING_SECONDS = 4, MOST_FILES = 8 };

static int is_read_as(const char *path, int expected) {
    int status = -1;
    if (fork() == 0)
        _exit(*(int *)mmap(NULL, BYTES, PROT_READ, MAP_PRIVATE, open(path, O_RDONLY), 0));
    wait(&status);
    if (status != expected << 8)
        printf("in %s, the reader of %d ended with status %#x\n", path, expected, status);
    return status == expected << 8;
}

int main(int count, char **paths) {
    volatile int *numbers[MOST_FILES];
    for (int at = 1; at < count; at++) {
        int file = creat(paths[at], 0600);
        if (ftruncate(file, BYTES) || close(file))
            return 2;
    }
    sleep(SETTLING_SECONDS);
    for (int at = 1; at < count; at++) {
        if (!is_read_as(paths[at], 0))
            return 1;
        numbers[at] = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, open(paths[at], O_RDWR), 0);
        // On tmpfs, a write to a page that has been read changes none of the file's times.
        *numbers[at] += 1;
    }
    sleep(SETTLING_SECONDS);
    for (int at = 1; at < count; at++)
        if (!is_read_as(paths[at], 1) || !is_read_as(paths[at], ++*numbers[at]))
            return 1;
    puts("each reader found the latest number");
    return 0;
}
