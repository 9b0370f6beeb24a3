// Appends from several processes land whole, once each, and in each writer's order.
#include "check.h"

enum { WRITERS = 3, RECORDS = 8, RECORD = 300000 };

int main(void) {
    enter_scratch();
    static char record[RECORD];
    pid_t writers[WRITERS];
    for (int writer = 0; writer < WRITERS; writer++)
        writers[writer] = IN_CHILD({
            int log = OK(open("log", O_WRONLY | O_CREAT | O_APPEND, 0600));
            for (int i = 0; i < RECORDS; i++) {
                record[0] = writer;
                fill(record + 1, RECORD - 1, writer * RECORDS + i);
                EQ(write(log, record, RECORD), RECORD);
            }
        });
    for (int writer = 0; writer < WRITERS; writer++) reap(writers[writer]);

    int log = OK(open("log", O_RDONLY)), seen[WRITERS] = {};
    for (int i = 0; i < WRITERS * RECORDS; i++) {
        EQ(read(log, record, RECORD), RECORD);
        int writer = record[0];
        BETWEEN(writer, 0, WRITERS - 1);
        CHECK(is_filled(record + 1, RECORD - 1, writer * RECORDS + seen[writer]++));
    }
    EQ(read(log, record, 1), 0);
    return passed();
}
