// Maps the file `data` privately, and says so. Once there is a file `end`, it prints the first byte that it had seen.
// With an argument it instead maps `data` shared, says so, and changes it by a store once there is a file `store`.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void wait_for(const char *name) {
    while (access(name, F_OK)) usleep(100000);
}

int main(int count, char **arguments) {
    setlinebuf(stdout);
    printf("%d\n", getpid());
    if (count > 1) {
        int file = open("data", O_RDWR);
        char *bytes = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        if (bytes == MAP_FAILED) return 3;
        bytes[0] = 'a';
        puts("mapped");
        wait_for("store");
        bytes[0] = 'b';
        puts("stored");
        wait_for("end");
        return 0;
    }
    wait_for("go");
    int file = open("data", O_RDONLY);
    char *bytes = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, file, 0);
    if (bytes == MAP_FAILED) return 3;
    char seen = bytes[0];
    munmap(bytes, 1), close(file);
    puts("mapped");
    wait_for("end");
    printf("seen %c\n", seen);
}
