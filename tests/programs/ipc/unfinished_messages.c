// Calls with message headers run their course through ignored signals, and leave in the headers what they natively would.
#include "check.h"

#include <sys/socket.h>

static int ends[2];
static char bytes[MB];
static union {
    struct cmsghdr first;
    char room[CMSG_SPACE(sizeof(int))];
} control;

static struct msghdr header_of(struct iovec *part) {
    return (struct msghdr){.msg_iov = part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
}

static void send_descriptor(void) {
    control.first = (struct cmsghdr){CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(&control.first), &(int){1}, sizeof(int));
    struct iovec part = {"def", 3};
    struct msghdr message = header_of(&part);
    EQ(sendmsg(ends[1], &message, 0), 3);
}

// A descriptor ends the wait, and so does the end of the stream.
static void receive_all(bool has_descriptor) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t child = IN_CHILD(put(ends[1], "abc"); sleep_for(150 * MS); if (has_descriptor) send_descriptor(), pause());
    OK(close(ends[1]));
    struct iovec part = {bytes, 9};
    struct msghdr message = header_of(&part);
    EQ(recvmsg(ends[0], &message, MSG_WAITALL), has_descriptor ? 6 : 3);
    CHECK(memcmp(bytes, "abcdef", has_descriptor ? 6 : 3) == 0);
    EQ(message.msg_controllen, has_descriptor ? sizeof control : 0);
    EQ(message.msg_flags, 0);
    if (has_descriptor) EQ(control.first.cmsg_type, SCM_RIGHTS), end_child(child);
}

static void send_several(void) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t child = IN_CHILD(close(ends[0]); sleep_for(150 * MS); EQ(read_to_end(ends[1], bytes, MB), MB); CHECK(is_filled(bytes, MB, 1)));
    fill(bytes, MB, 1);
    struct iovec parts[] = {{bytes, MB / 2}, {bytes + MB / 2, MB / 2}};
    struct mmsghdr messages[] = {{{.msg_iov = parts, .msg_iovlen = 1}, 0}, {{.msg_iov = parts + 1, .msg_iovlen = 1}, 0}};
    EQ(sendmmsg(ends[0], messages, 2, 0), 2);
    EQ(messages[0].msg_len, MB / 2), EQ(messages[1].msg_len, MB / 2);
    OK(close(ends[0]));
    reap(child);
}

// The first datagram after the timeout ends the call.
static void receive_until_late(void) {
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
    put(ends[1], "x");
    pid_t child = IN_CHILD(for (;;) sleep_for(300 * MS), put(ends[1], "y"));
    struct mmsghdr messages[100];
    struct iovec part = {bytes, 1};
    for (int i = 0; i < COUNT(messages); i++) messages[i] = (struct mmsghdr){{.msg_iov = &part, .msg_iovlen = 1}, 0};
    struct timespec timeout = timespec_of(100 * MS);
    BETWEEN(recvmmsg(ends[0], messages, COUNT(messages), 0, &timeout), 1, COUNT(messages) - 1);
    EQ(ns_of_timespec(timeout), 0);
    end_child(child);
}

int main(void) {
    pid_t rain = pester(SIGWINCH, 20 * MS);
    // This one is made away. The others bring a process home.
    send_several();
    receive_all(true), receive_all(false);
    receive_until_late();
    end_child(rain);
    return passed();
}
