// Has many mappings with a hole in the middle, and fills one hole every 50 ms until there is a file named go. Then it grows each
// of those mappings by a page.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, COUNT = 400, STRIDE = 5 * PAGE, WORDS = 4 << 20 };

static char *map(char *at, long bytes) {
    return mmap(at, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
}

int main(void) {
    static volatile int ballast[WORDS];
    for (int word = 0; word < WORDS; word++) ballast[word] = random();
    char *first = map(NULL, COUNT * STRIDE);
    for (char *at = first; at < first + COUNT * STRIDE; at += STRIDE) {
        at[0] = at[2 * PAGE] = 1;
        if (munmap(at + PAGE, PAGE) || munmap(at + 3 * PAGE, 2 * PAGE)) return 2;
    }
    dprintf(creat("pid", 0644), "%d\n", getpid());
    int joined = 0, failed = 0;
    for (; access("go", F_OK); usleep(50000))
        if (joined < COUNT) map(first + joined++ * STRIDE + PAGE, PAGE);
    for (char *at = first; at < first + joined * STRIDE; at += STRIDE)
        failed += syscall(SYS_mremap, at, 3 * PAGE, 4 * PAGE, 0) == -1 || !at[0] || !at[2 * PAGE];
    printf("%d of %d joined mappings could not be grown\n", failed, joined);
    return failed != 0 || ballast[0] < 0;
}
