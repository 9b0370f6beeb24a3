// `hold_memory MB` fills that much memory and waits. At each line of input, and at its end, it checks every byte.
#include "check.h"

int main(int argc, char **argv) {
    EQ(argc, 2);
    size_t size = atol(argv[1]) * MB;
    char *memory = map_anonymous(size), line[80];
    fill(memory, size, getpid());
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (bool more = true; more;) {
        more = fgets(line, sizeof line, stdin);
        CHECK(!ferror(stdin) && is_filled(memory, size, getpid()));
        dprintf(STDOUT_FILENO, "intact\n");
    }
}
