// copied-up-map FILE: maps the file, writes to it, and watches the mapping for long enough to leave home again.
// copied-up-map FILE STOP: only maps it, until there is a file named STOP.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    volatile char *text = mmap(NULL, 3, PROT_READ, MAP_PRIVATE, open(words[1], O_RDONLY), 0);
    if (count > 2) {
        for (dprintf(1, "mapped\n"); access(words[2], F_OK);) usleep(20000);
        return 0;
    }
    if (*text != 'o' || write(open(words[1], O_WRONLY), "new", 3) != 3) return 2;
    for (int turn = 0; turn < 40 && *text == 'o'; turn++) usleep(100000);
    printf("the mapping shows the %s contents\n", *text == 'o' ? "old" : "new");
    return *text != 'o';
}
