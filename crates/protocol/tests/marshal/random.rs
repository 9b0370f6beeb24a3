//! Random calls with odd lengths and bad pointers, on descriptors that never block.

use fastrand::Rng;
use libc::*;
use roam_abi::shape::Arg;
use roam_abi::table;

use crate::arena::{END, READ_ONLY};
use crate::args;
use crate::stage::{Stage, compare};

const CALLS_PER_SEED: usize = 2500;
const MEMORY_FILE: u64 = 6;

#[rustfmt::skip]
const CALLS: &[i64] = &[
    SYS_read, SYS_write, SYS_pread64, SYS_pwrite64, SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev, SYS_lseek,
    SYS_sendto, SYS_recvfrom, SYS_sendmsg, SYS_recvmsg, SYS_sendmmsg, SYS_recvmmsg, SYS_getsockname, SYS_getpeername,
    SYS_getsockopt, SYS_sendfile, SYS_poll, SYS_readlink, SYS_access, SYS_getcwd, SYS_getdents64, SYS_getgroups,
    SYS_getresuid, SYS_uname, SYS_rt_sigpending, SYS_sched_getaffinity, SYS_getrlimit, SYS_fsetxattr, SYS_fgetxattr,
    SYS_flistxattr,
];

/// Returns how many it opened.
fn open_descriptors(s: &Stage) -> u64 {
    s.pair(SYS_pipe2, args![0, O_NONBLOCK], 0);
    for kind in [SOCK_STREAM, SOCK_DGRAM] {
        s.pair(SYS_socketpair, args![AF_UNIX, kind | SOCK_NONBLOCK], 3);
    }
    let file = s.ok(SYS_memfd_create, args![s.text("test"), MFD_ALLOW_SEALING]);
    assert_eq!(file, MEMORY_FILE);
    s.ok(SYS_pwrite64, args![file, s.room(9000), 9000, 0]);
    s.ok(SYS_fcntl, args![file, F_ADD_SEALS, F_SEAL_GROW]);
    s.ok(SYS_open, args![s.text("/dev/zero"), O_RDWR]);
    s.ok(SYS_open, args![s.text("folder"), O_DIRECTORY]) + 1
}

fn number(rng: &mut Rng) -> u64 {
    match rng.u8(..20) {
        0 => rng.choice([u64::MAX, 1 << 31, 1 << 32 | 3, 512, 1025]).unwrap(),
        1..4 => 0,
        4..14 => rng.u64(1..4),
        _ => rng.u64(..100),
    }
}

fn value(s: &Stage, rng: &mut Rng, arg: &Arg, descriptors: u64) -> u64 {
    match arg {
        Arg::Int => number(rng),
        Arg::Fd => rng.u64(..=descriptors),
        _ if rng.u8(..8) == 0 => {
            rng.choice([0, 0, 8, END, END - 5, READ_ONLY, READ_ONLY - 5, 1 << 47, u64::MAX]).unwrap()
        }
        Arg::Path | Arg::Text(_) => s.text(rng.choice(["file", "link", "user.a", "user.b", ""]).unwrap()),
        Arg::Records(_, record) => {
            let mut words: Vec<u64> = (0..3 * record.size / 8).map(|_| number(rng)).collect();
            for words in words.chunks_mut(record.size / 8) {
                record.pointers.iter().for_each(|(at, arg)| words[at / 8] = value(s, rng, arg, descriptors));
            }
            s.words(&words)
        }
        _ => s.set(s.room(400), &number(rng).to_le_bytes()),
    }
}

#[test]
fn random_calls_act_as_native_ones() {
    let seeds = std::env::var("ROAM_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let went_home = compare(|s| {
            let (mut rng, descriptors) = (Rng::with_seed(seed), open_descriptors(s));
            for _ in 0..CALLS_PER_SEED {
                s.reuse();
                let (call, mut args) = (CALLS[rng.usize(..CALLS.len())], args![0, SOL_SOCKET, SO_TYPE]);
                for (i, arg) in table::shape(call as u64, &args).unwrap().iter().enumerate() {
                    args[i] = value(s, &mut rng, arg, descriptors);
                }
                match call {
                    // The one file that the first run does not leave behind for the second.
                    libc::SYS_fsetxattr => args[0] = MEMORY_FILE,
                    libc::SYS_poll => args[2] = 0,
                    libc::SYS_recvmmsg => args[4] = 0,
                    libc::SYS_getsockopt => (args[1], args[2]) = (SOL_SOCKET as u64, rng.u64(1..22)),
                    _ => {}
                }
                s.call(call, args);
            }
        });
        println!("seed {seed}: {went_home} of {CALLS_PER_SEED} calls went home");
        assert!(went_home < CALLS_PER_SEED / 4, "too few calls were forwarded to prove anything");
    }
}
