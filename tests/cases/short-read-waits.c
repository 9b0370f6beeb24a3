// short-read-waits wait: has 650 MB, and computes until the file "done" is there.
// short-read-waits read: once the file "go" is there, reads it into a buffer of 500 MB, and makes "done".
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void compute_until(const char *file) {
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    while (access(file, F_OK) != 0)
        for (volatile long step = 0; step < 50000000; step++) {
        }
}

int main(int argc, char **argv) {
    int is_reader = argc == 2 && strcmp(argv[1], "read") == 0;
    size_t bytes = (is_reader ? 500 : 650) << 20;
    char *memory = malloc(bytes);
    if (!memory)
        return 2;
    if (is_reader) {
        compute_until("go");
        return read(open("go", O_RDONLY), memory, bytes) != 3 || creat("done", 0644) < 0;
    }
    for (size_t at = 0; at < bytes; at += 4096)
        ((volatile char *)memory)[at] = 1;
    compute_until("done");
}
