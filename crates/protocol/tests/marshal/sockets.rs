//! Addresses, options and messages.

use libc::*;

use crate::args;
use crate::stage::{Stage, compare_away};

/// The words of a `msghdr`, then `msg_len`.
fn header(s: &Stage, name: (u64, u64), buffers: &[usize], control: (u64, u64)) -> [u64; 8] {
    let vectors: Vec<u64> = buffers.iter().flat_map(|&len| [s.room(len), len as u64]).collect();
    let junk = 0x7777_7777_7777_7777;
    [name.0, name.1 | junk << 32, s.words(&vectors), buffers.len() as u64, control.0, control.1, junk, junk]
}

fn unix_address(s: &Stage, name: &str) -> (u64, u64) {
    let bytes = format!("\x01\0\0roam-test-{}-{name}", s.deputy.0.pid());
    (s.put(bytes.as_bytes()), bytes.len() as u64)
}

#[test]
fn addresses_are_cut_to_the_room_given() {
    compare_away(|s| {
        let (address, len) = unix_address(s, "listener");
        let [listener, client] = [0; 2].map(|_| s.ok(SYS_socket, args![AF_UNIX, SOCK_STREAM, 0]));
        s.ok(SYS_bind, args![listener, address, len]);
        s.ok(SYS_listen, args![listener, 1]);
        s.ok(SYS_connect, args![client, address, len]);
        s.ok(SYS_accept4, args![listener, s.room(128), s.ints(&[110]), 0]);
        for room in [0, 5, 110, 100_000] {
            s.ok(SYS_getsockname, args![listener, s.room(128), s.ints(&[room])]);
            s.ok(SYS_getpeername, args![client, s.room(128), s.ints(&[room])]);
        }
        s.fails(SYS_getsockname, args![listener, s.room(128), s.ints(&[-1])], EINVAL);
        s.fails(SYS_getsockname, args![listener, s.room(128), 0], EFAULT);
    });
}

#[test]
fn options_and_interfaces() {
    compare_away(|s| {
        let fd = s.ok(SYS_socket, args![AF_INET, SOCK_STREAM, 0]);
        s.ok(SYS_setsockopt, args![fd, SOL_SOCKET, SO_LINGER, s.ints(&[1, 7]), 8]);
        s.ok(SYS_setsockopt, args![fd, IPPROTO_TCP, TCP_NODELAY, s.ints(&[1]), 4]);
        for (level, option) in
            [(SOL_SOCKET, SO_LINGER), (SOL_TCP, TCP_NODELAY), (SOL_TCP, TCP_CONGESTION), (SOL_IP, IP_TTL)]
        {
            for room in [1, 4, 64] {
                s.ok(SYS_getsockopt, args![fd, level, option, s.room(64), s.ints(&[room])]);
            }
        }
        s.ok(SYS_ioctl, args![fd, SIOCGIFINDEX, s.set(s.room(40), b"lo\0")]);
        s.ok(SYS_ioctl, args![fd, SIOCGIFCONF, s.words(&[0, 0])]);
        s.ok(SYS_ioctl, args![fd, SIOCGIFCONF, s.words(&[100, s.room(100)])]);

        let (one, other) = s.pair(SYS_socketpair, args![AF_UNIX, SOCK_DGRAM], 3);
        let keep_three_bytes = s.words(&[3 << 32 | u64::from(BPF_RET)]);
        s.ok(SYS_setsockopt, args![other, SOL_SOCKET, SO_ATTACH_FILTER, s.words(&[1, keep_three_bytes]), 16]);
        s.ok(SYS_write, args![one, s.text("hello"), 5]);
        assert_eq!(s.ok(SYS_read, args![other, s.room(9), 9]), 3);
    });
}

#[test]
fn messages_carry_names_and_descriptors() {
    compare_away(|s| {
        let (sender, receiver) = s.pair(SYS_socketpair, args![AF_UNIX, SOCK_DGRAM], 3);
        let (from, to) = (unix_address(s, "sender"), unix_address(s, "receiver"));
        s.ok(SYS_bind, args![sender, from.0, from.1]);
        s.ok(SYS_bind, args![receiver, to.0, to.1]);
        s.ok(SYS_setsockopt, args![receiver, SOL_SOCKET, SO_PASSCRED, s.ints(&[1]), 4]);
        let rights = (s.ints(&[20, 0, SOL_SOCKET, SCM_RIGHTS, sender as i32, 0]), 24);
        for (flags, control_len, buffers) in [(0, 100, [10, 100]), (0, 20, [3, 4]), (MSG_TRUNC, 100, [3, 4])] {
            s.ok(SYS_sendmsg, args![sender, s.words(&header(s, to, &[5, 0, 20], rights)), 0]);
            let message = header(s, (s.room(64), 64), &buffers, (s.room(100), control_len));
            s.ok(SYS_recvmsg, args![receiver, s.words(&message), flags]);
        }

        let many = |name, buffers: [&[usize]; 4]| s.words(&buffers.map(|it| header(s, name, it, (0, 0))).concat());
        for flags in [0, MSG_TRUNC] {
            assert_eq!(s.ok(SYS_sendmmsg, args![sender, many(to, [&[9], &[], &[30, 2], &[1]]), 3, 0]), 3);
            let messages = many((0, 0), [&[4, 50], &[8], &[10], &[10]]);
            assert_eq!(s.ok(SYS_recvmmsg, args![receiver, messages, 4, flags | MSG_DONTWAIT, 0]), 3);
        }

        s.ok(SYS_sendto, args![sender, s.text("hello"), 5, 0, to.0, to.1]);
        s.ok(SYS_recvfrom, args![receiver, s.room(9), 9, MSG_PEEK, s.room(64), s.ints(&[64])]);
        // The data is written before the address fails.
        s.fails(SYS_recvfrom, args![receiver, s.room(9), 9, 0, 8, s.ints(&[64])], EFAULT);
    });
}

#[test]
fn tcp_discards_truncated_data_without_writing_it() {
    compare_away(|s| {
        let [listener, client] = [0; 2].map(|_| s.ok(SYS_socket, args![AF_INET, SOCK_STREAM, 0]));
        let address = s.put(&[2, 0, 0, 0, 127, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
        s.ok(SYS_bind, args![listener, address, 16]);
        s.ok(SYS_listen, args![listener, 1]);
        s.varying(SYS_getsockname, args![listener, address, s.ints(&[16])]);
        s.ok(SYS_connect, args![client, address, 16]);
        let server = s.ok(SYS_accept, args![listener, 0, 0]);
        s.ok(SYS_write, args![client, s.text("hello"), 5]);
        assert_eq!(s.ok(SYS_recvfrom, args![server, s.room(5), 5, MSG_TRUNC | MSG_WAITALL, 0, 0]), 5);
    });
}
