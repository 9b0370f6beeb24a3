// A file of numbered records, so that each read shows where its descriptor was.
#pragma once
#include "check.h"
#include <sys/socket.h>

enum { RECORDS = 100000 };

static inline void write_records(void) {
    static long records[RECORDS];
    for (long number = 0; number < RECORDS; number++) records[number] = number;
    int fd = OK(open("records", O_WRONLY | O_CREAT, 0600));
    EQ(write(fd, records, sizeof records), sizeof records);
    close(fd);
    // So that the first read is later than the last change, even by a coarse clock.
    sleep_for(20 * MS);
}

static inline long next_record(int fd) {
    long record;
    EQ(read(fd, &record, sizeof record), sizeof record);
    return record;
}

static inline void expect_records(int fd, long first, long count) {
    for (long number = first; number < first + count; number++) EQ(next_record(fd), number);
}

// Sends `fd`, or receives one if that is -1.
static inline int pass_descriptor(int socket, int fd) {
    struct {
        struct cmsghdr header;
        int fd, padding;
    } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}, fd, 0};
    struct msghdr message = {.msg_iov = &(struct iovec){&(char){0}, 1}, .msg_iovlen = 1, .msg_control = &control,
                             .msg_controllen = sizeof control};
    OK(fd < 0 ? recvmsg(socket, &message, 0) : sendmsg(socket, &message, 0));
    return control.fd;
}
