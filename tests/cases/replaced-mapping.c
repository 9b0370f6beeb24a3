// Changes a private mapping of one file, and then maps another over it which no host can copy. Exits 0 if the mapping
// shows that other file.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { BYTES = 4 * 4096 };
#ifndef TOO_LARGE
#define TOO_LARGE (3L << 30)
#endif

int main(void) {
    int small = open("small", O_RDWR | O_CREAT | O_TRUNC, 0600), large = open("large", O_RDWR | O_CREAT | O_TRUNC, 0600);
    // Only the first page of the new mapping is within its file.
    if (ftruncate(small, BYTES) || pwrite(large, "new", 4, TOO_LARGE) != 4)
        return 2;
    char *text = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, small, 0);
    memset(text, 'o', BYTES);
    if (mmap(text, BYTES, PROT_READ, MAP_PRIVATE | MAP_FIXED, large, TOO_LARGE) != text)
        return 2;
    printf("the mapping shows \"%.3s\"\n", text);
    return strcmp(text, "new") != 0;
}
