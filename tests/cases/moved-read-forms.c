/* `moved-read-forms INPUT NAME` puts its PID in NAME.pid, and loads an input of 2 MB, whose byte N is N % 251, with one read into a larger
   buffer that does not begin at a page. Its very next call renames that file to NAME.done. It prints "right" if both did their work. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

enum { BYTES = 2 << 20 };

static unsigned char room[2 * BYTES] __attribute__((aligned(4096))), *input = room + 48;

int main(int count, char **words) {
    char before[99], after[99];
    sprintf(before, "%s.pid", words[2]), sprintf(after, "%s.done", words[2]);
    int from = open(words[1], O_RDONLY);
    if (from < 0 || dprintf(creat(before, 0644), "%d\n", getpid()) < 0) return 2;
    long got = read(from, input, sizeof room - 48), renamed = rename(before, after), same = 0;
    while (same < got && input[same] == same % 251) same++;
    if (got == BYTES && same == got && renamed == 0 && access(after, F_OK) == 0) return puts("right"), 0;
    printf("the read gave %ld bytes, %ld of them right, and the rename returned %ld\n", got, same, renamed);
}
