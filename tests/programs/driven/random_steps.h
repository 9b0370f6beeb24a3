// The calls that random_calls.c chooses from. What differs between two native runs, such as an inode's number or a
// time, is wiped from memory as soon as the call has succeeded.
#pragma once

#define WIPE(pointer, type, field) memset((pointer) + offsetof(type, field), 0, sizeof((type *)0)->field)

static void wipe_status(char *status) {
    WIPE(status, struct stat, st_dev), WIPE(status, struct stat, st_ino);
    WIPE(status, struct stat, st_atim), WIPE(status, struct stat, st_mtim), WIPE(status, struct stat, st_ctim);
}

static void transfer(void) {
    long fd = any_fd(), length = any_length(), count = below(5);
    switch (below(13)) {
    case 0:
    case 1: CALL(read, fd, bytes(length), length); break;
    case 2:
    case 3:
    case 4: CALL(write, fd, bytes(length), length); break;
    case 5: CALL(pread64, fd, bytes(length), length, any_offset()); break;
    case 6: CALL(pwrite64, fd, bytes(length), length, any_offset()); break;
    case 7: CALL(readv, fd, any_vectors(count), wild && one_in(9) ? ANY(-1, 1025) : count); break;
    case 8: CALL(writev, fd, any_vectors(count), count); break;
    case 9: CALL(preadv2, fd, any_vectors(count), count, any_offset(), 0, SOME(RWF_HIPRI, 1 << 30)); break;
    case 10: CALL(pwritev2, fd, any_vectors(count), count, any_offset(), 0, SOME(RWF_APPEND, 1 << 30)); break;
    case 11: WITHOUT_TICKS(CALL(sendfile, fd, ANY(3, 4, CONSTANT_FD), COPY(long, any_offset()), length)); break;
    case 12:
        WITHOUT_TICKS(CALL(copy_file_range, ANY(3, CONSTANT_FD), COPY(long, any_offset()), fd, COPY(long, any_offset()),
                           length, 0));
    }
}

static void use_descriptor(void) {
    long fd = any_fd(), length = any_length();
    char *out;
    // Not just any descriptor: all the eventfds of a machine share one inode, and its locks.
    long locked = ANY(SHARED_FD, SHARED_AGAIN_FD);
    struct flock lock = {.l_type = ANY(F_RDLCK, F_WRLCK, F_UNLCK, 9), .l_start = below(100), .l_len = any_offset()};
    switch (below(12)) {
    case 0:
        if (one_in(2)) CALL(close, fd);
        break;
    case 1: CALL(lseek, ANY(3, 4, fd), any_offset(), as_int(below(6))); break;
    case 2: CALL(ftruncate, fd, any_offset()); break;
    case 3: CALL(fcntl, fd, as_int(ANY(F_GETFD, F_SETFD, F_GETFL, F_GETPIPE_SZ, F_GET_SEALS)), below(2)); break;
    case 4: CALL(fcntl, fd, F_SETFL, O_NONBLOCK | SOME(O_APPEND)); break;
    case 5: CALL(fcntl, locked, ANY(F_OFD_SETLK, F_OFD_GETLK), copy(&lock, sizeof lock)); break;
    case 6: CALL(flock, locked, LOCK_NB | ANY(LOCK_SH, LOCK_EX, LOCK_UN, 0)); break;
    case 7: CALL(ioctl, fd, as_int(ANY(FIONREAD, TIOCOUTQ, TCGETS, TIOCGWINSZ)), room(64)); break;
    case 8:
        if (CALL(fstat, fd, out = good_room(sizeof(struct stat))) == 0) wipe_status(out);
        break;
    case 9: CALL(fgetxattr, fd, copy("user.x", 7), room(length), length); break;
    case 10: CALL(fsetxattr, fd, copy("user.x", 7), bytes(length), length, SOME(1, 2)); break;
    case 11:
        out = one_in(9) ? bad_pointer() : good_room(length);
        WITHOUT_TICKS(length = CALL(getdents64, ANY(5, fd), out, length));
        for (long at = 0, size; at < length; at += size) {
            size = *(uint16_t *)(out + at + 16);
            note(" %s", out + at + 19);
            memset(out + at, 0, size);
        }
    }
}

static void make_descriptor(void) {
    switch (below(10)) {
    case 0:
    case 1:
        CALL(openat, any_directory(), any_path(),
             O_NONBLOCK | below(3) | SOME(O_CREAT, O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW, O_PATH), 0600);
        break;
    case 2: CALL(pipe2, room(8), O_NONBLOCK | SOME(O_DIRECT, O_CLOEXEC, 1)); break;
    case 3: CALL(socketpair, AF_UNIX, SOCK_NONBLOCK | ANY(SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET), 0, room(8)); break;
    case 4: CALL(socket, AF_UNIX, SOCK_NONBLOCK | ANY(SOCK_STREAM, SOCK_DGRAM), 0); break;
    case 5: CALL(eventfd2, below(3), EFD_NONBLOCK | SOME(EFD_SEMAPHORE)); break;
    case 6: CALL(memfd_create, any_path(), SOME(MFD_CLOEXEC, MFD_ALLOW_SEALING)); break;
    case 7: CALL(dup3, any_fd(), any_fd(), SOME(O_CLOEXEC, 1)); break;
    case 8: CALL(fcntl, any_fd(), ANY(F_DUPFD, F_DUPFD_CLOEXEC), any_fd()); break;
    case 9: CALL(timerfd_create, CLOCK_MONOTONIC, TFD_NONBLOCK);
    }
}

static void use_path(void) {
    long at = any_directory(), length = any_length();
    char *path = any_path(), *out = one_in(9) ? bad_pointer() : good_room(sizeof(struct stat));
    switch (below(11)) {
    case 0: CALL(mkdirat, at, path, 0700); break;
    case 1: CALL(unlinkat, at, path, SOME(AT_REMOVEDIR, 1)); break;
    case 2: CALL(renameat2, at, path, any_directory(), any_path(), SOME(RENAME_NOREPLACE, RENAME_EXCHANGE)); break;
    // A link to "d/../b" could be moved to where it leads out of the directory.
    case 3: CALL(symlinkat, copy(one_in(2) ? "a" : "c", 2), at, path); break;
    case 4: CALL(linkat, at, path, any_directory(), any_path(), SOME(AT_SYMLINK_FOLLOW)); break;
    case 5: CALL(readlinkat, at, path, room(length), as_int(one_in(9) ? -1 : length)); break;
    case 6: CALL(faccessat2, at, path, below(9), SOME(AT_EACCESS, AT_SYMLINK_NOFOLLOW, AT_EMPTY_PATH)); break;
    case 7: CALL(truncate, path, any_offset()); break;
    case 8: CALL(listxattr, path, room(length), length); break;
    case 9: CALL(utimensat, at, path, copy((long[]){1, ANY(2, UTIME_OMIT, -1), 3, 4}, 32), 0); break;
    case 10:
        if (CALL(newfstatat, at, path, out, SOME(AT_SYMLINK_NOFOLLOW, AT_EMPTY_PATH)) == 0) wipe_status(out);
    }
}

static void use_socket(void) {
    long fd = one_in(3) ? any_fd() : 8 + below(4), length = any_length(), name_length;
    long receiving = SOME(MSG_PEEK, MSG_TRUNC, MSG_OOB, MSG_CMSG_CLOEXEC),
         option = ANY(SO_TYPE, SO_RCVBUF, SO_ERROR, SO_LINGER);
    char *name = any_address(&name_length), *room_for_name = COPY(int, ANY(0, 1, 4, 110, -1));
    switch (below(15)) {
    case 0:
    case 1:
    case 2: CALL(sendmsg, fd, any_message_to_send(), SOME(MSG_NOSIGNAL, MSG_OOB, MSG_EOR)); break;
    case 3:
    case 4:
    case 5: CALL(recvmsg, fd, any_message_to_receive(), receiving); break;
    case 6: CALL(sendto, fd, bytes(length), length, SOME(MSG_NOSIGNAL), one_in(3) ? name : NULL, name_length); break;
    case 7: CALL(recvfrom, fd, bytes(length), length, receiving, room(110), room_for_name); break;
    case 8: CALL(bind, fd, name, name_length); break;
    case 9: CALL(connect, fd, name, name_length); break;
    case 10: one_in(3) ? CALL(shutdown, fd, below(4)) : CALL(listen, fd, 4); break;
    case 11: CALL(accept4, fd, room(110), room_for_name, SOCK_NONBLOCK); break;
    case 12:
        one_in(2) ? CALL(getsockname, fd, room(110), room_for_name) : CALL(getpeername, fd, room(110), room_for_name);
        break;
    case 13: CALL(getsockopt, fd, SOL_SOCKET, option, room(110), room_for_name); break;
    case 14: CALL(setsockopt, fd, SOL_SOCKET, option, COPY(long, below(99999)), ANY(4, 4, 8, 3, 0, -1));
    }
}

static void look_for_events(void) {
    struct pollfd polls[4];
    long count = below(5), poller = one_in(5) ? any_fd() : 12;
    for (int i = 0; i < count; i++) polls[i] = (struct pollfd){any_fd(), SOME(POLLIN, POLLOUT, POLLRDHUP), -1};
    char *list = copy(polls, count * sizeof *polls),
         *event = COPY(struct epoll_event, SOME(EPOLLIN, EPOLLOUT, EPOLLET), {.u64 = seed});
#define FD_SET_ COPY(long, 1L << (3 + below(10)) | 1L << below(64) >> 3 << 3)
    switch (below(6)) {
    case 0: WITHOUT_TICKS(CALL(poll, list, count, 0)); break;
    case 1: WITHOUT_TICKS(CALL(ppoll, list, count, no_time(), any_mask_for_a_wait(), any_mask_length())); break;
    case 2:
        WITHOUT_TICKS(CALL(pselect6, as_int(ANY(13, 16, 64, 0, -1)), FD_SET_, FD_SET_, FD_SET_, no_time(),
                           copy((long[]){(long)any_mask_for_a_wait(), any_mask_length()}, 16)));
        break;
    case 3:
    case 4:
        CALL(epoll_ctl, poller, ANY(EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL), any_fd(), event);
        break;
    case 5:
        WITHOUT_TICKS(CALL(epoll_pwait, poller, room(count * 12), count, 0, any_mask_for_a_wait(), any_mask_length()));
    }
}

static void use_signal(void) {
    int signal = any_signal();
    char *info = one_in(4) ? bad_pointer() : good_room(sizeof(siginfo_t));
    switch (below(10)) {
    case 0: note(" kill %d", signal), OK(kill(getpid(), signal)); break;
    case 1: note(" tgkill %d", signal), OK(tgkill(getpid(), gettid(), signal)); break;
    case 2: note(" sigqueue %d", signal), OK(sigqueue(getpid(), signal, (union sigval){.sival_int = step})); break;
    case 3:
    case 4: CALL(rt_sigprocmask, as_int(below(4)), any_mask(), room(8), any_mask_length()); break;
    case 5: WITHOUT_TICKS(note(" pending %d", is_pending(signal))); break;
    case 6:
        note(" sigaction %d", signal);
        set_handler(signal, one_in(6) ? (void *)SIG_IGN : on_signal, SOME(SA_RESTART, SA_NODEFER, SA_ONSTACK));
        break;
    case 7:
        WITHOUT_TICKS(signal = CALL(rt_sigtimedwait, any_mask(), info, no_time(), any_mask_length()));
        if (signal > 0 && info) WIPE(info, siginfo_t, si_pid);
        break;
    case 8: WITHOUT_TICKS(CALL(nanosleep, no_time(), room(16))); break;
    case 9:
        // A wait that is certain to end, because its signal is pending already.
        set_handler(signal, on_signal, SOME(SA_RESTART, SA_ONSTACK));
        change_mask(SIG_BLOCK, signal);
        OK(raise(signal));
        WITHOUT_TICKS(CALL(rt_sigsuspend, COPY(uint64_t, (any_set() | 1UL << (TICK - 1)) & ~(1UL << (signal - 1))), 8));
    }
}

static void touch(volatile char *page, bool writes) {
    volatile char *byte = page + below(PAGE);
    touching = true;
    if (!sigsetjmp(after_fault, true)) {
        if (writes) *byte = step;
        else note(" byte %d", *byte), note(" page %lx", hash((char *)page, 32));
    }
    touching = false;
}

static void use_memory(void) {
    long length, other_length, protection = ANY(PROT_NONE, PROT_READ, READ_WRITE, READ_WRITE);
    char *pages = any_pages(&length), *other = any_pages(&other_length);
    long placing = wild && one_in(2) ? MAP_FIXED_NOREPLACE : MAP_FIXED;
    switch (below(16)) {
    case 0: CALL(mmap, pages, length, protection, placing | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); break;
    case 1:
        CALL(mmap, pages, length, protection, placing | MAP_PRIVATE, one_in(9) ? 999 : CONSTANT_FD, below(4) * PAGE);
        break;
    case 2: CALL(mprotect, pages, length, protection); break;
    case 3: CALL(munmap, pages, length); break;
    case 4:
        CALL(madvise, pages, length, ANY(MADV_DONTNEED, MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK, MADV_KEEPONFORK));
        break;
    case 5: CALL(msync, pages, length, SOME(MS_ASYNC, MS_SYNC, MS_INVALIDATE)); break;
    case 6:
        if (wild) CALL(mremap, pages, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, other);
        break;
    case 7:
        CALL(mmap, pages, length, protection, placing | MAP_SHARED | (one_in(3) ? MAP_ANONYMOUS : 0),
             ANY(SHARED_FD, SHARED_FD, SHARED_AGAIN_FD), below(4) * PAGE);
        break;
    case 8: CALL(pwrite64, SHARED_FD, READ_ONLY + step, PAGE, below(7 * PAGE)); break;
    case 9: CALL(pread64, SHARED_FD, good_room(PAGE), PAGE, below(7 * PAGE)); break;
    case 10: CALL(futex, other, ANY(FUTEX_WAKE, FUTEX_WAKE_PRIVATE), 1); break;
    case 11: WITHOUT_TICKS(CALL(futex, other, ANY(FUTEX_WAIT, FUTEX_WAIT_PRIVATE), 0, no_time())); break;
    default: touch(WINDOW + below(WINDOW_PAGES) * PAGE, one_in(2));
    }
}

static void ask_about_process(void) {
    long length = any_length();
    switch (below(10)) {
    case 0: CALL(uname, room(390)); break;
    case 1: CALL(prlimit64, 0, as_int(ANY(RLIMIT_NOFILE, RLIMIT_STACK, RLIMIT_FSIZE, 99)), NULL, room(16)); break;
    case 2: CALL(getresuid, room(4), room(4), room(4)); break;
    case 3: CALL(sched_getaffinity, 0, length, room(length)); break;
    case 4: one_in(2) ? CALL(prctl, PR_SET_NAME, any_path()) : CALL(prctl, PR_GET_NAME, room(16)); break;
    case 5: CALL(umask, below(0100)); break;
    case 6: CALL(clock_getres, as_int(below(13)), room(16)); break;
    case 7: CALL(clock_gettime, as_int(below(13)), bad_pointer()); break;
    case 8: CALL(getrusage, as_int(below(4) - 1), bad_pointer()); break;
    case 9: CALL(wait4, -1, room(4), WNOHANG | SOME(WUNTRACED, 1 << 20), room(144));
    }
}
