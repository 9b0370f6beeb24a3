// twin-snapshots FILE BYTE: fills 8 MB with that byte and forks two children, which wait until the file is there.
// The second prints its PID once it shares nothing else with its family.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 8 << 20 };
static char *const data = (char *)0x200000000;

static void copy_other_pages(void) {
    FILE *maps = fopen("/proc/self/maps", "r");
    char *start, *end, access[5];
    while (fscanf(maps, "%p-%p %4s%*[^\n]", &start, &end, access) == 3)
        if (start != data && access[1] == 'w' && madvise(start, end - start, MADV_POPULATE_WRITE)) exit(2);
    fclose(maps);
}

int main(int count, char **words) {
    if (mmap(data, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) != data) return 2;
    memset(data, atoi(words[2]), SIZE);
    for (int child = 0; child < 2; child++) {
        if (fork()) continue;
        if (child == 1) copy_other_pages(), dprintf(1, "%d\n", getpid());
        while (access(words[1], F_OK)) usleep(100000);
        return data[SIZE / 2] != atoi(words[2]);
    }
    int status, worst = 0;
    while (wait(&status) > 0) worst |= status != 0;
    return worst;
}
