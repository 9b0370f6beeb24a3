// A guest's store through a shared mapping sets the file's times. tmpfs does that only if a page's first fault is for a store.
// $ roam run --on n1
#include "../check.h"

int main(void) {
    int file = OK(open("/dev/shm", O_RDWR | O_TMPFILE, 0600));
    OK(ftruncate(file, PAGE));
    volatile long *result = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, file, 0));
    OK(futimens(file, (struct timespec[]){{1, 0}, {1, 0}}));
    *result = 42;
    OK(msync((void *)result, PAGE, MS_SYNC));
    struct stat status;
    OK(fstat(file, &status));
    if (status.st_mtime == 1) return puts("the file has new bytes and its old time"), 1;
    return passed();
}
