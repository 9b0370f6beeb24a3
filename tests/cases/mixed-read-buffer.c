// Reads into a buffer whose first page is private, and whose other pages map one small file again and again.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, FILE_BYTES = 20 << 20, BYTES = 60 * FILE_BYTES, READ_WRITE = PROT_READ | PROT_WRITE };

int main(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    char *buffer = mmap(NULL, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (ftruncate(file, FILE_BYTES)) return 1;
    for (int at = 0; at < BYTES; at += FILE_BYTES) mmap(buffer + at, FILE_BYTES, READ_WRITE, MAP_SHARED | MAP_FIXED, file, 0);
    mmap(buffer, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    sleep(2);
    return read(open("/dev/zero", O_RDONLY), buffer, BYTES) != BYTES;
}
