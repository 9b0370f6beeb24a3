// `busy_reader MICROSECONDS`: two children compute for ever, and read the file `records` about so often. After a SIGUSR1, one only reads.
#include "records.h"

int main(int argc, char **argv) {
    EQ(argc, 2);
    int steps = 400 * atoi(argv[1]);
    write_records();
    handle(SIGUSR1, count_signal, SA_RESTART);
    for (int child = 0; child < 2; child++)
        IN_CHILD({
            int fd = OK(open("records", O_RDONLY));
            for (uint64_t state = 0;; OK(lseek(fd, 0, SEEK_SET)))
                for (long number = 0; number < RECORDS; number++) {
                    EQ(next_record(fd), number);
                    for (int i = 0; i < (handled ? 0 : steps); i++) {
                        state ^= next_random(&state);
                        __asm__ volatile("" : "+r"(state));
                    }
                }
        });
    TEMP_FAILURE_RETRY(wait(NULL));
    return 1;
}
