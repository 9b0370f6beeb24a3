// Fills 1,200 MB of shared mappings with one read. All show the same 20 MB of a file, so that the disk's speed does not matter.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

enum { LEN = 1200 << 20, FILE_LEN = 20 << 20 };

int main(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    char *memory = mmap(NULL, LEN, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED || ftruncate(file, FILE_LEN))
        return 2;
    for (long at = 0; at < LEN; at += FILE_LEN)
        if (mmap(memory + at, FILE_LEN, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED)
            return 2;
    return read(open("/dev/zero", O_RDONLY), memory, LEN) != LEN;
}
