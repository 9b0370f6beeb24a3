// `grow NAME MB HOLD_MS [DELAY_MS]` waits, fills that much memory, sleeps on it, checks it, and prints its name.
#include "check.h"

int main(int argc, char **argv) {
    if (argc < 4) return 2;
    size_t words = (size_t)atol(argv[2]) << 17;
    unsigned long seed = getpid();
    if (argc > 4) usleep(1000 * atoi(argv[4]));
    volatile unsigned long *memory = malloc(words * sizeof *memory);
    if (!memory) return 3;
    for (size_t at = 0; at < words; at += 512) memory[at] = seed + at;
    usleep(1000 * atoi(argv[3]));
    for (size_t at = 0; at < words; at += 512)
        if (memory[at] != seed + at) return 4;
    dprintf(STDOUT_FILENO, "%s\n", argv[1]);
}
