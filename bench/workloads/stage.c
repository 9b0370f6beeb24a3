// `stage source|sink MB BYTES STEPS` writes or reads so many MB in calls of BYTES, and computes STEPS for each KB.
#include "work.h"

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "expected source|sink MB BYTES STEPS");
    static uint64_t block[8192];
    uint64_t state = 1, sum = 0;
    long bytes = atol(argv[3]), is_source = argv[1][1] == 'o';
    for (long left = atol(argv[2]) << 20; left > 0; left -= bytes) {
        if (!is_source && fread(block, bytes, 1, stdin) != 1) errx(1, "the pipe has ended");
        for (long step = atol(argv[4]) * bytes / 1024; step > 0; step--) sum += next_random(&state);
        for (long at = 0; at < bytes / 8; at++) block[at] += sum >> 7, sum = sum * 31 + block[at];
        if (is_source && write(STDOUT_FILENO, block, bytes) != bytes) err(1, "write");
    }
    if (!is_source) printf("%016lx\n", sum);
}
