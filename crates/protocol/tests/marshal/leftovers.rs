//! A replay whose output buffers hold other leftovers must match the log, and get from it what the kernel would give.

use libc::*;
use roam_abi::table;
use roam_protocol::link::Request;
use roam_protocol::marshal::{Outputs, Packet, pack};
use roam_protocol::replay::Digest;

use crate::arena::Arena;
use crate::args;
use crate::stage::Deputy;

fn digest(packet: &Packet) -> Digest {
    Digest::of_request(&Request::Packet(packet.clone()))
}

/// Packs the call that `prepare` sets up, and unpacks what `answer` gives.
fn call(
    arena: &Arena,
    nr: i64,
    prepare: impl Fn(&Arena) -> [u64; 6],
    answer: impl FnOnce(&Packet) -> Outputs,
) -> (Digest, Outputs) {
    arena.reuse();
    let args = prepare(arena);
    let (packet, receipt) = pack(nr as u64, &args, table::shape(nr as u64, &args).unwrap(), arena).unwrap();
    let outputs = answer(&packet);
    assert!(receipt.unpack(&outputs, arena));
    (digest(&packet), outputs)
}

/// The first run has the worst leftovers: the answer itself where the kernel writes, and other bytes than the replay's elsewhere.
fn replay(deputy: &Deputy, nr: i64, prepare: impl Fn(&Arena) -> [u64; 6]) {
    let (expected, first, replayed) = (Arena::new(), Arena::new(), Arena::new());
    first.bytes.borrow_mut().iter_mut().for_each(|byte| *byte = !*byte);
    let [_, _, (logged, outputs)] =
        [&expected, &first, &first].map(|arena| call(arena, nr, &prepare, |packet| deputy.make(packet).1));
    let name = table::name(nr as u64);
    assert_eq!(call(&replayed, nr, &prepare, |_| outputs).0, logged, "{name}");
    assert!(replayed.bytes == expected.bytes, "{name}");
}

fn socket_pair(deputy: &Deputy) -> [u64; 2] {
    let arena = Arena::new();
    let ends = arena.room(8);
    call(&arena, SYS_socketpair, |_| args![AF_UNIX, SOCK_DGRAM, 0, ends], |packet| deputy.make(packet).1);
    [arena.int_at(ends), arena.int_at(ends + 4)]
}

#[test]
fn a_replay_gets_what_was_written_and_keeps_its_own_leftovers() {
    let deputy = Deputy::start();
    let [near, far] = socket_pair(&deputy);
    replay(&deputy, SYS_wait4, |s| args![-1, s.room(4), WNOHANG, s.room(144)]);
    replay(&deputy, SYS_waitid, |s| args![P_ALL, 0, s.room(128), WEXITED | WNOHANG, s.room(144)]);
    replay(&deputy, SYS_nanosleep, |s| args![s.words(&[0, 1]), s.room(16)]);
    replay(&deputy, SYS_getresuid, |s| args![s.room(4), s.room(4), s.room(4)]);
    replay(&deputy, SYS_ioctl, |s| args![near, TCGETS, s.room(36)]);
    replay(&deputy, SYS_ioctl, |s| args![near, FIONREAD, s.room(4)]);
    replay(&deputy, SYS_getsockname, |s| args![near, s.room(110), s.ints(&[110])]);
    replay(&deputy, SYS_getsockopt, |s| args![near, SOL_SOCKET, SO_TYPE, s.room(16), s.ints(&[16])]);
    replay(&deputy, SYS_get_mempolicy, |s| args![s.room(4), s.room(256), 2048]);
    for version in [0x1998_0330, 0x2008_0522] {
        replay(&deputy, SYS_capget, |s| args![s.ints(&[version, 0]), s.room(24)]);
    }
    replay(&deputy, SYS_poll, |s| {
        let entries = s.room(16);
        s.set(entries, &[near as u8, 0, 0, 0, POLLIN as u8, 0]);
        s.set(entries + 8, &[far as u8, 0, 0, 0, POLLOUT as u8, 0]);
        args![entries, 2, 0]
    });
}

#[test]
fn a_replay_gets_the_messages_that_were_received_and_no_more() {
    let (deputy, other) = (Deputy::start(), Arena::new());
    let [near, far] = socket_pair(&deputy);
    let make = |packet: &Packet| deputy.make(packet).1;
    call(&other, SYS_setsockopt, |s| args![near, SOL_SOCKET, SO_PASSCRED, s.ints(&[1]), 4], make);
    let headers = |s: &Arena| {
        call(&other, SYS_write, |s| args![far, s.text("hello"), 5], make);
        let headers = s.room(128);
        for header in [headers, headers + 64] {
            s.set(header, &s.room(110).to_le_bytes());
            s.set(header + 8, &110_u32.to_le_bytes());
            s.set(header + 16, &[s.words(&[s.room(9), 9]), 1, s.room(64), 64].map(u64::to_le_bytes).concat());
        }
        headers
    };
    for (nr, count_or_flags) in [(SYS_recvmsg, 0), (SYS_recvmmsg, 2)] {
        replay(&deputy, nr, |s| args![near, headers(s), count_or_flags, MSG_DONTWAIT]);
        // The replay itself has not taken its message.
        call(&other, SYS_read, |s| args![near, s.room(9), 9], make);
    }
}

#[test]
fn a_replay_with_another_input_beside_the_leftovers_differs() {
    let digest_of =
        |nr, prepare: &dyn Fn(&Arena) -> [u64; 6]| call(&Arena::new(), nr, prepare, |_| Outputs::default()).0;
    let polls = [[3, 1], [4, 1], [3, 4]].map(|entry| digest_of(SYS_poll, &|s| args![s.ints(&entry), 1, 0]));
    assert!(polls[0] != polls[1] && polls[0] != polls[2]);
    let [long, short] = [16, 8].map(|len| digest_of(SYS_getsockname, &|s| args![3, s.room(16), s.ints(&[len])]));
    assert_ne!(long, short);
    let [one, two] = [1, 2].map(|seconds| digest_of(SYS_nanosleep, &|s| args![s.words(&[seconds, 0]), s.room(16)]));
    assert_ne!(one, two);
}
