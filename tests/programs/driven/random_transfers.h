// The steps of random_threads.c that move more than a pipe or a socket holds, in one call that must not come up short.

struct stream {
    int near, far;
    long length;
    uint64_t seed;
    char *bytes;
};

static struct stream open_stream(bool may_be_pipe, int type) {
    int ends[2], small = 8192;
    if (may_be_pipe && one_in(2)) {
        OK(pipe(ends));
    } else {
        OK(socketpair(AF_UNIX, type, 0, ends));
        OK(setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &small, sizeof small));
        struct timeval patience = timeval_of(LONG_TIME);
        if (one_in(2)) OK(setsockopt(ends[1], SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience));
    }
    struct stream it = {ends[1], ends[0], 70000 + below(MOST_BYTES - 70000), next_random(&self->seed), self->received};
    fill(self->sent, it.length, it.seed);
    memset(self->received, 0, MOST_BYTES);
    return it;
}

static void close_stream(struct stream *it) { OK(close(it->near)), OK(close(it->far)); }

static void split(struct iovec parts[3], char *bytes, long length) {
    long first = below(length), second = below(length - first);
    parts[0] = (struct iovec){bytes, first};
    parts[1] = (struct iovec){bytes + first, second};
    parts[2] = (struct iovec){bytes + first + second, length - first - second};
}

static void drain(void *props) {
    struct stream *it = props;
    for (long done = 0; done < it->length; sleep_for(MS / 10)) done += OK(read(it->far, it->bytes + done, it->length - done));
    CHECK(is_filled(it->bytes, it->length, it->seed));
}

static void send_much(void) {
    int kind = below(6);
    struct stream it = open_stream(kind < 3, SOCK_STREAM);
    struct partner partner = {.play = drain, .props = &it};
    struct iovec parts[3];
    split(parts, self->sent, it.length);
    start_partner(&partner, true);
    long done;
    switch (kind) {
    case 0: done = CALL(write, it.near, self->sent, it.length); break;
    case 1: done = CALL(writev, it.near, parts, 3); break;
    case 2: done = CALL(pwritev2, it.near, parts, 3, -1L, 0, 0); break;
    case 3: done = CALL(sendto, it.near, self->sent, it.length, 0, NULL, 0); break;
    case 4: done = CALL(sendmsg, it.near, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, 0); break;
    default: {
        int file = OK(memfd_create("sent", 0));
        off_t offset = 0;
        EQ(write(file, self->sent, it.length), it.length);
        done = CALL(sendfile, it.near, file, &offset, it.length);
        note(" offset %ld", offset);
        OK(close(file));
    }
    }
    // The partner must not be left waiting.
    if (done != it.length) FAIL("%s", self->transcript);
    await_partner(&partner);
    close_stream(&it);
}

static void feed(void *props) {
    struct stream *it = props;
    for (long done = 0, part; done < it->length; done += part, sleep_for(MS / 10)) {
        part = it->length - done < 40000 ? it->length - done : 40000;
        EQ(write(it->near, it->bytes + done, part), part);
    }
}

static void receive_much(void) {
    struct stream it = open_stream(false, SOCK_STREAM);
    struct partner partner = {.play = feed, .props = &it};
    struct iovec parts[3];
    split(parts, self->received, it.length);
    it.bytes = self->sent;
    start_partner(&partner, true);
    long done = one_in(2) ? CALL(recvfrom, it.far, self->received, it.length, MSG_WAITALL, NULL, NULL)
                          : CALL(recvmsg, it.far, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, MSG_WAITALL);
    if (done != it.length) FAIL("%s", self->transcript);
    note(" intact %d", is_filled(self->received, it.length, it.seed));
    await_partner(&partner);
    close_stream(&it);
}

#define MESSAGES 12
#define MESSAGE_BYTES 3000

static void drain_messages(void *props) {
    struct stream *it = props;
    for (int i = 0; i < MESSAGES; i++, sleep_for(MS / 2))
        EQ(read(it->far, it->bytes + i * MESSAGE_BYTES, MESSAGE_BYTES), MESSAGE_BYTES);
    CHECK(is_filled(it->bytes, MESSAGES * MESSAGE_BYTES, it->seed));
}

static void feed_messages(void *props) {
    struct stream *it = props;
    for (int i = 0; i < MESSAGES; i++, sleep_for(MS / 2))
        EQ(write(it->near, it->bytes + i * MESSAGE_BYTES, MESSAGE_BYTES), MESSAGE_BYTES);
}

static void pass_messages(void) {
    bool sends = one_in(2);
    struct stream it = open_stream(false, SOCK_DGRAM);
    struct partner partner = {.play = sends ? drain_messages : feed_messages, .props = &it};
    struct iovec parts[MESSAGES][3];
    struct mmsghdr messages[MESSAGES] = {0};
    for (int i = 0; i < MESSAGES; i++) {
        split(parts[i], (sends ? self->sent : self->received) + i * MESSAGE_BYTES, MESSAGE_BYTES);
        messages[i].msg_hdr = (struct msghdr){.msg_iov = parts[i], .msg_iovlen = 3};
    }
    it.bytes = sends ? self->received : self->sent;
    start_partner(&partner, true);
    long done = sends ? CALL(sendmmsg, it.near, messages, MESSAGES, 0) : CALL(recvmmsg, it.far, messages, MESSAGES, 0, NULL);
    if (done != MESSAGES) FAIL("%s", self->transcript);
    for (int i = 0; i < MESSAGES; i++) note(" %u", messages[i].msg_len);
    if (!sends) note(" intact %d", is_filled(self->received, MESSAGES * MESSAGE_BYTES, it.seed));
    await_partner(&partner);
    CALL(recvfrom, it.far, self->received, 1, MSG_DONTWAIT, NULL, NULL);
    close_stream(&it);
}

// These never sleep, but look out for signals as they go.
static void fill_much(void) {
    long length = MOST_BYTES - below(PAGE);
    int device = OK(open(one_in(2) ? "/dev/urandom" : "/dev/zero", O_RDONLY));
    struct iovec parts[3];
    split(parts, self->received, length);
    switch (below(5)) {
    case 0: CALL(getrandom, self->received, length, 0); break;
    case 1: CALL(read, device, self->received, length); break;
    case 2: CALL(pread64, device, self->received, length, 0); break;
    case 3: CALL(readv, device, parts, 3); break;
    default: {
        int from = OK(memfd_create("from", 0)), to = OK(memfd_create("to", 0));
        off_t offset = 0;
        EQ(write(from, self->sent, length), length);
        CALL(copy_file_range, from, &offset, to, NULL, MOST_BYTES, 0);
        note(" offset %ld", offset);
        OK(close(from)), OK(close(to));
    }
    }
    OK(close(device));
}
