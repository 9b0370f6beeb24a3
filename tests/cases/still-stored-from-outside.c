// still-stored-from-outside FILE WAY: opens the file, and once there is one named store, changes its first byte through a
// shared mapping. Keeps its descriptor until there is one named ended, and if the way is "keep", its mapping too.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void await(const char *name) {
    while (access(name, F_OK)) usleep(20000);
}

int main(int count, char **words) {
    int file = open(words[1], O_RDWR);
    close(creat("opened", 0644));
    await("store");
    volatile char *text = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    // On tmpfs, a store to a page that has been read changes none of the file's times.
    if (*text == 'o') *text = 'n';
    if (strcmp(words[2], "keep")) munmap((void *)text, 1);
    close(creat("stored", 0644));
    await("ended");
}
