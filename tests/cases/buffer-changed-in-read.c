/* One thread waits in a read of a pipe. Another changes the rights of its buffer, and then writes five bytes. The buffer becomes
 * read-only, or with an argument writable. If the read fails, the bytes are read again into another buffer. */
#include <pthread.h>
#include <sys/mman.h>

#include "after-move.h"

static int ends[2], later_rights;
static char *buffer;

static void *feed(void *unused) {
    sleep(1);
    if (mprotect(buffer, 4096, later_rights) || write(ends[1], "bytes", 5) != 5 || close(ends[1])) _exit(2);
    return NULL;
}

int main(int count, char **words) {
    char other[5];
    pthread_t feeder;
    await_move();
    later_rights = count > 1 ? PROT_READ | PROT_WRITE : PROT_READ;
    buffer = mmap(NULL, 4096, later_rights ^ PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pipe(ends) || pthread_create(&feeder, NULL, feed, NULL)) return 2;
    long first = read(ends[0], buffer, 5);
    printf("the read gave %ld, and the next %zd\n", first, read(ends[0], other, 5));
}
