// Writes 1 MB to a pipe in one blocking call. Its child takes a part at each line of input, and the rest at its end.
#include "check.h"

static char bytes[MB + 1];

int main(void) {
    int ends[2];
    OK(pipe(ends));
    pid_t reader = IN_CHILD({
        OK(close(ends[1]));
        size_t length = 0;
        for (char line[8]; fgets(line, sizeof line, stdin); put(STDOUT_FILENO, "taken\n"))
            length += OK(read(ends[0], bytes + length, 10000));
        EQ(length + read_to_end(ends[0], bytes + length, sizeof bytes - length), MB);
        CHECK(is_filled(bytes, MB, 1));
    });
    fill(bytes, MB, 1);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    EQ(write(ends[1], bytes, MB), MB);
    OK(close(ends[1]));
    reap(reader);
    return passed();
}
