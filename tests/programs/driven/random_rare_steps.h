// More calls for random_calls.c: those with intricate arguments, and those that really wait.
#pragma once

static void use_batch(void) {
    struct mmsghdr messages[3];
    long count = below(4), fd = 8 + below(4);
    for (int i = 0; i < count; i++) {
        messages[i] = (struct mmsghdr){{.msg_iovlen = below(2), .msg_flags = -1}, -1};
        messages[i].msg_hdr.msg_iov = (void *)any_vectors(messages[i].msg_hdr.msg_iovlen);
    }
    char *list = copy(messages, count * sizeof *messages);
    one_in(2) ? CALL(sendmmsg, fd, list, count, 0) : CALL(recvmmsg, fd, list, count, SOME(MSG_WAITFORONE), NULL);
}

// A child makes a pipe ready, or sends a signal, most likely while this process sleeps in its call.
static void wait_for_child(void) {
    int ends[2], signal = one_in(2) ? SIGRTMIN + 2 : 0;
    long length = 1 + below(2 * PAGE), way = below(3);
    if (pipe(ends) != 0) return;
    set_handler(SIGRTMIN + 2, on_signal, SOME(SA_ONSTACK));
    change_mask(SIG_BLOCK, SIGRTMIN + 2);
    pid_t child = IN_CHILD(sleep_for(3 * MS), signal ? kill(getppid(), signal) : write(ends[1], READ_ONLY, length));
    char *mask = memcpy(good_room(8), &(uint64_t){~(1UL << (SIGRTMIN + 1))}, 8);
    char *polled = memcpy(good_room(8), &(struct pollfd){ends[0], POLLIN, -1}, 8);
    if (signal && way == 0) CALL(rt_sigsuspend, mask, 8);
    else if (way == 0) CALL(read, ends[0], good_room(length), length);
    else CALL(ppoll, polled, 1, NULL, mask, 8);
    char *info = good_room(sizeof(siginfo_t));
    EQ(syscall(SYS_waitid, P_PID, child, info, WEXITED, NULL), 0);
    WIPE(info, siginfo_t, si_pid);
    close(ends[0]), close(ends[1]);
}

static void use_rare_call(void) {
    long length = any_length(), fd = any_fd();
    char *out = one_in(9) ? bad_pointer() : good_room(PAGE);
    switch (below(14)) {
    case 0:
    case 1:
    case 2: use_batch(); break;
    case 3: WITHOUT_TICKS(CALL(splice, ANY(3, 6, fd), NULL, ANY(4, 7), NULL, length, SPLICE_F_NONBLOCK)); break;
    case 4:
        WITHOUT_TICKS(CALL(splice, CONSTANT_FD, COPY(long, any_offset()), 7, NULL, length, SPLICE_F_NONBLOCK));
        break;
    case 5:
        if (CALL(statx, any_directory(), any_path(), SOME(AT_EMPTY_PATH), STATX_BASIC_STATS, out) == 0)
            WIPE(out, struct statx, stx_ino), memset(out + offsetof(struct statx, stx_atime), 0, 64);
        break;
    case 6: CALL(execve, any_path(), copy((char *[]){any_path(), NULL}, 16), one_in(2) ? NULL : bad_pointer()); break;
    case 7:
        CALL(openat2, any_directory(), any_path(), copy((long[]){O_NONBLOCK, 0, SOME(1, 4, 8), below(2)}, 32),
             ANY(24, 24, 32, 8));
        break;
    case 8: CALL(getitimer, as_int(ANY(ITIMER_VIRTUAL, ITIMER_PROF, 3)), room(32)); break;
    case 9:
        CALL(timerfd_settime, fd, SOME(1, 8), COPY(struct itimerspec, .it_value.tv_nsec = -one_in(4)), room(32));
        break;
    case 10: CALL(getgroups, as_int(ANY(0, 1, 64, -1)), room(256)); break;
    case 11: CALL(getrandom, bad_pointer(), length, SOME(1, 2, 64)); break;
    case 12: CALL(fallocate, fd, SOME(1, 2), below(9000), length); break;
    case 13:
        if (one_in(2)) wait_for_child();
    }
}
