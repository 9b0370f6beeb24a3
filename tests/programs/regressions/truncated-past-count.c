// A file is emptied while it is being read. The buffer does not change past what the read returns.
// $ roam run --on n1
#include "../check.h"

enum { BYTES = 32 << 20 };

static char buffer[BYTES];

static void *empty_file(void *delay_us) {
    usleep((long)delay_us);
    OK(truncate("input", 0));
    return NULL;
}

int main(void) {
    for (int round = 0; round < 12; round++) {
        OK(close(create_filled("input", BYTES, 1)));
        usleep(20000);
        int fd = OK(open("input", O_RDONLY));
        for (int turn = 0; turn < 3; turn++) OK(pread(fd, buffer, turn ? BYTES : 1, 0));
        pthread_t other = start_thread(empty_file, 20000 + 3000 * round);
        for (long count = BYTES; count > 0;) {
            buffer[0] = 0;
            count = OK(pread(fd, buffer, BYTES, 0));
            if (count == 0 && buffer[0]) return puts("a buffer changed past the count"), 1;
        }
        join(other);
        OK(close(fd));
        OK(unlink("input"));
    }
    return passed();
}
