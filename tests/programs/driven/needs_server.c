// `needs_server FILE` maps a file, whose first 16 bytes must be zeros. For each line of its input it does something that has
// to wait if the file's server hangs, and then prints `done`.
#include "check.h"

int main(int argc, char **argv) {
    EQ(argc, 2);
    int fd = OK(open(argv[1], O_RDONLY | O_CLOEXEC));
    char *bytes = OK(mmap(NULL, 2 * PAGE, READ_WRITE, MAP_PRIVATE, fd, 0)), line[16];
    bytes[PAGE] = 1;
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    while (fgets(line, sizeof line, stdin)) {
        if (!strcmp(line, "sleep\n")) {
            // The timeout is on a page that has to be read again.
            OK(madvise(bytes, PAGE, MADV_DONTNEED));
            EQ(posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), 0);
            OK(nanosleep((struct timespec *)bytes, NULL));
        } else if (!strcmp(line, "map\n")) {
            EQ(*(char *)OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0)), 0);
        } else if (!strcmp(line, "uncache\n")) {
            EQ(posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), 0);
        }
        EQ(bytes[PAGE], 1);
        put(STDOUT_FILENO, "done\n");
    }
}
