// input-on-mounts FILE: reads the file, and then its first byte again for each line of its input.
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    int file = open(words[count - 1], O_RDONLY);
    unsigned long record[512], sum = 0;
    if (file < 0) err(1, "open");
    setlinebuf(stdout);
    while (read(file, record, sizeof record) == sizeof record)
        for (int i = 0; i < 512; i++) sum = sum * 31 + record[i];
    printf("%lx\n", sum);
    for (char first; getchar() == '\n' && pread(file, &first, 1, 0) == 1;) printf("%c\n", first);
}
