/* Reads the start of its input, under a shared lock if it is told to, and waits for the file `end`. */
#include <fcntl.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

int main(int count, char **words) {
    static char block[1 << 16];
    int input = open("input", O_RDONLY);
    if (!strcmp(words[1], "locked") && flock(input, LOCK_SH)) return 2;
    for (int i = 0; i < 40; i++)
        if (read(input, block, sizeof block) != sizeof block) return 2;
    close(input), close(creat("ready", 0600));
    while (access("end", F_OK)) usleep(50000);
}
