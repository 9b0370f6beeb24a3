//! Files, pipes, terminals and waiting for them.

use libc::*;

use crate::arena::{END, READ_ONLY, START};
use crate::args;
use crate::stage::{Stage, compare, compare_away};

fn memory_file(s: &Stage) -> u64 {
    let fd = s.ok(SYS_memfd_create, args![s.text("test"), 0]);
    s.ok(SYS_pwrite64, args![fd, s.room(3000), 3000, 0]);
    fd
}

#[test]
fn reads_and_writes() {
    compare_away(|s| {
        let fd = memory_file(s);
        s.ok(SYS_read, args![fd, s.room(100), 100]);
        assert_eq!(s.ok(SYS_pread64, args![fd, s.room(4096), 4096, 1]), 2999);
        s.ok(SYS_write, args![fd, s.text("hello"), 5]);
        let vectors = || s.words(&[s.room(7), 7, 0, 0, s.room(512), 512, s.room(1), 0, s.room(4000), 4000]);
        s.ok(SYS_readv, args![fd, vectors(), 5]);
        s.ok(SYS_writev, args![fd, vectors(), 5]);
        s.ok(SYS_pwritev, args![fd, vectors(), 3, 10]);
        s.ok(SYS_pwritev2, args![fd, vectors(), 3, 20, 0, 0]);
        s.ok(SYS_preadv, args![fd, vectors(), 5, 0]);
        s.ok(SYS_preadv2, args![fd, vectors(), 1_u64 << 32 | 5, 7000, 0, 0]);
        let twice = s.room(20);
        s.ok(SYS_preadv, args![fd, s.words(&[twice, 20, twice + 5, 10]), 2, 0]);

        let (reader, writer) = s.pair(SYS_pipe2, args![], 0);
        s.ok(SYS_sendfile, args![writer, fd, s.words(&[3]), 50]);
        s.ok(SYS_splice, args![reader, 0, fd, s.words(&[9]), 50, 0]);
        s.ok(SYS_copy_file_range, args![fd, s.words(&[0]), fd, s.words(&[900]), 70, 0]);
    });
}

#[test]
fn names_and_attributes() {
    compare_away(|s| {
        let (file, link) = (s.text("file"), s.text("link"));
        let fd = s.ok(SYS_openat2, args![AT_FDCWD, file, s.words(&[O_RDWR as u64, 0, 0]), 24]);
        s.ok(SYS_stat, args![file, s.room(144)]);
        s.ok(SYS_fstat, args![fd, s.room(144)]);
        s.ok(SYS_newfstatat, args![fd, s.text(""), s.room(144), AT_EMPTY_PATH]);
        s.ok(SYS_statx, args![AT_FDCWD, file, 0, STATX_BASIC_STATS, s.room(256)]);
        s.fails(SYS_lstat, args![s.text("nothing"), s.room(144)], ENOENT);
        s.fails(SYS_access, args![s.text(&"a/".repeat(3000)), 0], ENAMETOOLONG);
        s.ok(SYS_access, args![s.text(&format!("{}file", "./".repeat(2045))), 0]);
        assert_eq!(s.varying(SYS_fstatfs, args![fd, s.room(120)]), 0);
        assert_eq!(s.ok(SYS_readlink, args![link, s.room(3), 3]), 3);
        s.ok(SYS_readlinkat, args![AT_FDCWD, link, s.room(99), 99]);
        s.ok(SYS_getcwd, args![s.room(4096), u64::MAX]);
        let handle = s.put(&[&[128, 0, 0, 0], &[0xee; 132][..]].concat());
        s.call(SYS_name_to_handle_at, args![AT_FDCWD, file, handle, s.room(4), 0]);

        let fd = memory_file(s);
        s.ok(SYS_utimensat, args![fd, 0, s.words(&[1, 2, 3, 4]), 0]);
        let name = s.text("user.roam");
        // Not every kernel has attributes on such files.
        s.call(SYS_fsetxattr, args![fd, name, s.text("value"), 5, 0]);
        for len in [0, 2, 50] {
            s.call(SYS_fgetxattr, args![fd, name, s.room(len), len]);
            s.call(SYS_flistxattr, args![fd, s.room(len), len]);
        }
        const SYS_GETXATTRAT: i64 = 464;
        s.call(SYS_GETXATTRAT, args![fd, s.text(""), AT_EMPTY_PATH, name, s.words(&[s.room(50), 50]), 16]);
    });
}

#[test]
fn folder_entries_leave_their_padding_alone() {
    compare_away(|s| {
        for call in [SYS_getdents64, SYS_getdents] {
            let fd = s.ok(SYS_open, args![s.text("folder"), O_DIRECTORY]);
            s.fails(call, args![fd, s.room(8), 8], EINVAL);
            while s.ok(call, args![fd, s.room(200), 200]) > 0 {}
        }
    });
}

#[test]
fn locks_and_terminals() {
    compare_away(|s| {
        let [one, other] = [0; 2].map(|_| s.ok(SYS_open, args![s.text("file"), O_RDWR]));
        let lock = |start| s.words(&[F_WRLCK as u64, start, 5, 0]);
        s.ok(SYS_fcntl, args![one, F_OFD_SETLK, lock(2)]);
        s.ok(SYS_fcntl, args![other, F_OFD_GETLK, lock(0)]);
        s.ok(SYS_fcntl, args![other, F_GETLK, lock(100)]);
        s.ok(SYS_fcntl, args![one, 15, s.ints(&[1, s.deputy.0.pid()])]);
        s.ok(SYS_fcntl, args![one, 16, s.room(8)]);
        s.ok(SYS_ioctl, args![one, FIONREAD, s.room(4)]);
        s.fails(SYS_ioctl, args![one, TCGETS, s.room(36)], ENOTTY);

        let terminal = s.ok(SYS_open, args![s.text("/dev/ptmx"), O_RDWR | O_NOCTTY]);
        for (get, set, len) in [(TCGETS, TCSETS, 36), (TCGETS2, TCSETSW2, 44), (TIOCGWINSZ, TIOCSWINSZ, 8)] {
            let settings = s.room(len);
            s.ok(SYS_ioctl, args![terminal, get, settings]);
            s.ok(SYS_ioctl, args![terminal, set, s.set(settings, &[1])]);
            s.ok(SYS_ioctl, args![terminal, get, s.room(len)]);
        }
        s.ok(SYS_ioctl, args![terminal, TIOCSPTLCK, s.ints(&[0])]);
        assert_eq!(s.varying(SYS_ioctl, args![terminal, TIOCGPTN, s.room(4)]), 0);
    });
}

#[test]
fn readiness() {
    compare_away(|s| {
        let (reader, writer) = s.pair(SYS_pipe, args![], 0);
        let events = i32::from(POLLIN | POLLOUT) | 0x7777 << 16;
        let fds = || s.ints(&[reader as i32, events, -1, events, writer as i32, events, 99, events]);
        assert_eq!(s.ok(SYS_poll, args![fds(), 4, 1000]), 2);
        s.ok(SYS_ppoll, args![fds(), 1, s.words(&[0, 1000]), s.words(&[0]), 8]);
        let set = || s.words(&[1 << reader | 1 << writer]);
        assert_eq!(s.ok(SYS_select, args![2, set(), set(), set(), 0]), 1);
        s.ok(SYS_select, args![2, set(), 0, 0, s.words(&[0, 1000])]);
        s.ok(SYS_pselect6, args![2, set(), 0, 0, s.words(&[0, 1000]), s.words(&[s.words(&[0]), 8])]);

        let epoll = s.ok(SYS_epoll_create1, args![0]);
        s.ok(SYS_epoll_ctl, args![epoll, EPOLL_CTL_ADD, writer, s.ints(&[EPOLLOUT, 123, 456])]);
        assert_eq!(s.ok(SYS_epoll_wait, args![epoll, s.room(36), 3, -1]), 1);
        s.ok(SYS_epoll_pwait, args![epoll, s.room(36), 3, -1, s.words(&[0]), 8]);
        s.ok(SYS_epoll_pwait2, args![epoll, s.room(36), 3, s.words(&[1, 0]), 0, 8]);
        s.fails(SYS_epoll_wait, args![epoll, s.room(36), -1, 0], EINVAL);
    });
}

#[test]
fn bad_pointers_get_the_kernels_own_errors_in_its_own_order() {
    compare_away(|s| {
        let fd = memory_file(s);
        let null = s.ok(SYS_open, args![s.text("/dev/null"), O_RDWR]);
        for bad in [0, 8, END, START - 4096] {
            s.fails(SYS_read, args![fd, bad, 10], EFAULT);
            s.fails(SYS_read, args![99, bad, 10], EBADF);
            s.fails(SYS_stat, args![s.text("nothing"), bad], ENOENT);
            s.fails(SYS_stat, args![bad, s.room(144)], EFAULT);
            assert_eq!(s.ok(SYS_write, args![null, bad, 10]), 10);
            assert_eq!(s.ok(SYS_preadv, args![fd, s.words(&[s.room(9), 9, bad, 9, s.room(9), 9]), 3, 0]), 9);
        }
        s.fails(SYS_write, args![null, u64::MAX - 100, 10], EFAULT);
        s.fails(SYS_fstat, args![fd, READ_ONLY], EFAULT);
        s.fails(SYS_open, args![s.set(END - 3, b"no\0"), 0], ENOENT);
    });
}

#[test]
fn what_cannot_be_carried_exactly_goes_home() {
    let went_home = compare(|s| {
        let fd = memory_file(s);
        assert_eq!(s.ok(SYS_read, args![fd, READ_ONLY - 10, 20]), 10);
        s.ok(SYS_read, args![fd, s.room(3000), 1 << 28]);
        s.fails(SYS_open, args![s.set(END - 3, b"abc"), 0], EFAULT);
        s.fails(SYS_poll, args![s.set(READ_ONLY, &[0; 8]), 1, 0], EFAULT);
        let both = s.words(&[1 << fd]);
        s.ok(SYS_select, args![1, 0, both, both, 0]);
    });
    assert_eq!(went_home, 5);
}
