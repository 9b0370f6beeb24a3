// still-stored-from-outside FILE WAY: opens the file, and once there is one named store, changes its first byte through a
// shared mapping. Keeps its descriptor until there is one named ended, and if the way is "keep", its mapping too.
// With "early-close" it has only a mapping from the start.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void await(const char *name) {
    while (access(name, F_OK)) usleep(20000);
}

static void *map(int file) { return mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); }

int main(int count, char **words) {
    int file = strcmp(words[1], "-") ? open(words[1], O_RDWR) : 0;
    volatile char *text = strcmp(words[2], "early-close") ? NULL : map(file);
    // A page that is dirty takes further stores without a change of times.
    if (text) *text = 'o', close(file);
    close(creat("opened", 0644));
    await("store");
    if (!text) text = map(file);
    // On tmpfs, a store to a page that has been read changes none of the file's times.
    if (*text == 'o') *text = 'n';
    if (strstr(words[2], "unmap")) munmap((void *)text, 1);
    close(creat("stored", 0644));
    await("ended");
}
