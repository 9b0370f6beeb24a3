// Without arguments, changes the second page of a large private mapping, and exits 0 if that is gone once a file named cut is there.
// With one, cuts the mapped file to its first page, makes it long again, and then makes that file.
// If $LATE is set, the mapping becomes writable only by `mprotect`, in a place where another file's has been so.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { KEPT_BYTES = 4096, BYTES = 4 << 20 };

int main(int count, char **words) {
    int file = open("table", count > 1 ? O_RDWR : O_RDWR | O_CREAT, 0600);
    if (count > 1) return ftruncate(file, KEPT_BYTES) || ftruncate(file, BYTES) || creat("cut", 0644) < 0;
    if (ftruncate(file, BYTES)) return 2;
    volatile char *whole = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, getenv("LATE") ? open(words[0], O_RDONLY) : file, 0);
    if (getenv("LATE") && mprotect((void *)whole, BYTES, PROT_READ)) return 2;
    if (getenv("LATE") && mmap((void *)whole, BYTES, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, 0) != whole) return 2;
    if (getenv("LATE") && mprotect((void *)whole, 2 * KEPT_BYTES, PROT_READ | PROT_WRITE)) return 2;
    whole[0] = whole[KEPT_BYTES] = 'x';
    dprintf(1, "mapped\n");
    while (access("cut", F_OK)) usleep(20000);
    return whole[0] != 'x' || whole[KEPT_BYTES] != 0;
}
