// Linux reads the vectors of a `readv` once, so they may lie in the buffer that it fills.
//
// $ roam run --on n1
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BYTES = 2 << 20 };

static union {
    struct iovec vector;
    char bytes[BYTES];
} buffer, zeros;

int main(void) {
    char name[] = "input-XXXXXX";
    int file = mkstemp(name), wrong = 0;
    if (ftruncate(file, 8 * BYTES) || close(file) || usleep(20000)) return 2;
    // Only a file that has been read since it last changed is cached.
    if (read(open(name, O_RDONLY), &buffer, 1) != 1) return 2;
    file = open(name, O_RDONLY);
    for (int part = 0; part < 8; part++) {
        memset(&buffer, 1, BYTES);
        buffer.vector = (struct iovec){&buffer, BYTES};
        wrong += readv(file, &buffer.vector, 1) != BYTES || memcmp(&buffer, &zeros, BYTES);
    }
    unlink(name);
    printf("%d of 8 reads were wrong\n", wrong);
    return wrong > 0;
}
