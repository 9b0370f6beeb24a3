// Changes a private mapping of the file. Once "go" exists, it calls munlock, which works only at home.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { BYTES = 65536 };

int main(int count, char **words) {
    char *data = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, open(words[count - 1], O_RDONLY), 0);
    if (data == MAP_FAILED)
        return 2;
    memset(data, 1, BYTES);
    close(creat("ready", 0600));
    while (access("go", F_OK))
        usleep(10000);
    return munlock(data, 1);
}
