// killed-but-renames LAUNCHER...: kills a consumer with two threads, and then ends its input, at which the consumer changes its
// file. It does so in each of the ways that $WAYS names, one in a round, since the first call that is stopped would hide the rest.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "consumer.h"

#define ROUNDS_OF_EACH 30

static int change(const char *way, int file, char *mapped) {
    switch (way[0]) {
    case 's': return mapped[0] = 1;
    case 'p': return pwrite(file, "\1", 1, 0);
    case 'r': return rename("part", "whole");
    case 'l': return link("part", "whole");
    case 'u': return unlink("part");
    case 't': return ftruncate(file, 2);
    case 'o': return open("whole", O_CREAT, 0600);
    case 'c': return fchmod(file, 0400);
    default: _exit(2);
    }
}

static void *consume(void *unused) {
    int file = open("part", O_RDWR);
    char *mapped = mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0), *way = getenv("WAY");
    mapped[0] = 0;
    await_end_of_input();
    _exit(change(way, file, mapped) < 0);
}

static int is_changed_after_kill(int argc, char **argv) {
    int file = open("part", O_RDWR | O_CREAT | O_EXCL, 0600), has_written;
    struct stat status;
    char mark;
    if (ftruncate(file, 1)) exit(2);
    kill_consumer(argc, argv, &has_written);
    if (fstat(file, &status) || read(file, &mark, 1) != 1 || close(file)) exit(2);
    int has_other_names = (unlink("whole") == 0) | (unlink("part") != 0);
    return has_other_names || mark || status.st_size != 1 || !(status.st_mode & S_IWUSR);
}

int main(int argc, char **argv) {
    if (argc == 1) return be_consumer(consume);
    int total = 0;
    printf("of %d that were sent SIGTERM, so many changed a file after it:", ROUNDS_OF_EACH);
    for (char *way = strtok(strdup(getenv("WAYS")), ","); way; way = strtok(NULL, ",")) {
        int count = 0;
        setenv("WAY", way, 1);
        for (int round = 0; round < ROUNDS_OF_EACH; round++) count += is_changed_after_kill(argc, argv);
        printf(" %d by %s", count, way);
        total += count;
    }
    puts("");
    return total != 0;
}
