// changed-on-server FILE open|stat: maps the file privately and waits for the file `go`. Then it opens the file again and
// reads a new first byte, or asks for its status until that has changed. It prints the first byte as the mapping shows it.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **words) {
    int file = open(words[1], O_RDONLY);
    volatile char *map = mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0);
    char byte = map[0];
    struct stat before, now;
    if (fstat(file, &before) || close(file) || close(creat("ready", 0644))) return 2;
    while (access("go", F_OK)) usleep(20000);
    if (words[2][0] == 'o' && (read(open(words[1], O_RDONLY), &byte, 1) != 1 || byte != 'B')) return 2;
    while (words[2][0] == 's' && !stat(words[1], &now) && now.st_size == before.st_size) usleep(20000);
    printf("mapped %c\n", map[0]);
}
