// `read_back FOLDER` writes a scratch file there, and reads it back. With `changes` as well, it does so again after each way of
// changing it, and then with long reads that meet signals and a fault.
#include <err.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PIECE = 64 << 10, LEN = (19 << 20) + 3 * PIECE };
static char wanted[LEN], *found;
static int file;
static size_t len = LEN;

static void read_back(const char *after) {
    size_t at = lseek(file, 0, SEEK_SET);
    for (ssize_t got; (got = read(file, found + at, PIECE)) > 0;) at += got;
    if (at != len || memcmp(found, wanted, len)) errx(1, "the file is wrong after %s", after);
}

static void change(int through, size_t at) {
    wanted[at]++;
    if (pwrite(through, wanted + at, 1, at) != 1) err(1, "pwrite");
}

static void look_at_buffer(int signal) {
    if ((found[0] == wanted[0]) != (found[len - 1] == wanted[len - 1])) _exit(signal);
}

int main(int argc, char **argv) {
    found = mmap(NULL, LEN + PIECE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (argc < 2 || (file = open(argv[1], O_TMPFILE | O_RDWR, 0600)) < 0) errx(2, "expected FOLDER");
    for (size_t i = 0, x = 1; i < LEN; i++) wanted[i] = (x = x * 6364136223846793005ul + 1) >> 56 | 1;
    for (size_t at = 0; at < LEN; at += PIECE)
        if (write(file, wanted + at, PIECE) != PIECE) err(1, "write");
    read_back("it was written");
    if (argc == 2) return 0;

    change(file, 5 << 20);
    read_back("a write");
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    int other = open(path, O_WRONLY);
    change(other, 6 << 20);
    close(other);
    read_back("a write through another descriptor");
    char *mapped = mmap(NULL, LEN, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    mapped[7 << 20] = ++wanted[7 << 20];
    munmap(mapped, LEN);
    read_back("a store");
    if (ftruncate(file, len -= PIECE + 1)) err(1, "ftruncate");
    read_back("a truncation");

    signal(SIGALRM, look_at_buffer);
    memset(found, 0, LEN);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL);
    if (pread(file, found, LEN, 0) != (ssize_t)len || memcmp(found, wanted, len)) errx(1, "a long read is wrong");
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    mprotect(found + (9 << 20), 4096, PROT_READ);
    if (pread(file, found, LEN, 0) != 9 << 20) errx(1, "a long read does not end at a fault");
    mprotect(found + (9 << 20), 4096, PROT_READ | PROT_WRITE);

    if (fork() == 0) change(file, 8 << 20), _exit(0);
    wait(NULL);
    wanted[8 << 20]++;
    read_back("a child's write");
}
