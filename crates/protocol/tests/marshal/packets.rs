//! What packets cost, and that none can hurt home.

use std::cell::{Cell, RefCell};

use libc::*;
use roam_abi::table;
use roam_protocol::marshal::{MAX_SIZE, Memory, Packet, Receipt, pack};

use crate::arena::{Arena, START};
use crate::args;
use crate::stage::{Deputy, SCRATCH};

fn packed(s: &Arena, call: i64, args: [u64; 6]) -> (Packet, Receipt) {
    pack(call as u64, &args, table::shape(call as u64, &args).unwrap(), s).unwrap()
}

/// Scratch memory that only notes what is asked of it.
#[derive(Default)]
struct Probe {
    writes: RefCell<Vec<(u64, usize)>>,
    bytes_read: Cell<u64>,
    end: Cell<u64>,
}

impl Probe {
    fn touch(&self, address: u64, len: usize) -> usize {
        assert!(address >= SCRATCH);
        self.end.set(self.end.get().max(address - SCRATCH + len as u64));
        len
    }
}

impl Memory for Probe {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        self.bytes_read.set(self.bytes_read.get() + into.len() as u64);
        self.touch(address, into.len())
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        self.writes.borrow_mut().push((address, bytes.len()));
        self.touch(address, bytes.len())
    }

    fn writable(&self, _: u64, len: u64) -> u64 {
        len
    }
}

#[test]
fn common_calls_are_small_and_touch_memory_seldom() {
    let s = Arena::new();
    for (call, args, visits, writes, most_bytes) in [
        (SYS_read, args![3, s.room(4096), 4096], 1, 0, 32),
        (SYS_write, args![3, s.room(64), 64], 1, 1, 64 + 24),
        (SYS_write, args![3, s.room(4096), 4096], 1, 1, 4096 + 24),
        (SYS_openat, args![3, s.text("some/file"), 0], 1, 1, 10 + 24),
        (SYS_newfstatat, args![3, s.text("some/file"), s.room(144), 0], 2, 1, 10 + 24),
        (SYS_writev, args![3, s.words(&[s.room(5), 5, s.room(5), 5]), 2], 3, 1, 45 + 24),
    ] {
        s.visits.set(0);
        let (packet, scratch) = (packed(&s, call, args).0, Probe::default());
        packet.lay_out(SCRATCH, &scratch).unwrap();
        let (name, bytes) = (table::name(call as u64), postcard::to_stdvec(&packet).unwrap().len());
        println!("{name}: {bytes} bytes");
        assert_eq!((s.visits.get(), scratch.writes.take().len()), (visits, writes), "{name}");
        assert!(bytes <= most_bytes, "{name}");
    }
}

#[test]
fn an_environment_is_read_by_the_page() {
    let s = Arena::new();
    let strings: Vec<u64> = (0..200).map(|i| s.text(&format!("VARIABLE_{i}=value"))).chain([0]).collect();
    packed(&s, SYS_execve, args![s.text("/bin/true"), 0, s.words(&strings)]);
    assert!(s.visits.get() <= 8, "{} reads", s.visits.get());
}

#[test]
fn buffers_of_whole_blocks_keep_their_place_in_the_page() {
    let s = Arena::new();
    for (call, offset) in [(SYS_read, 0), (SYS_read, 512), (SYS_write, 1024), (SYS_write, 3)] {
        let args = packed(&s, call, args![3, START + offset, 1536]).0.lay_out(SCRATCH, &Probe::default()).unwrap();
        assert_eq!(args[1] % 4096, offset);
    }
}

#[test]
fn what_another_thread_writes_meanwhile_survives() {
    let (s, deputy) = (Arena::new(), Deputy::start());
    let fds = s.ints(&[99, 0, -1, 0]);
    let (packet, receipt) = packed(&s, SYS_poll, args![fds, 2, 0]);
    s.set(fds + 8, &[7, 0, 0, 0]);
    assert!(receipt.unpack(&deputy.make(&packet).1, &s));
    assert_eq!([s.int_at(fds + 4), s.int_at(fds + 8)], [(POLLNVAL as u64) << 16, 7]);
}

#[test]
fn outputs_of_another_call_are_refused() {
    let (s, deputy) = (Arena::new(), Deputy::start());
    let (_, outputs) = deputy.make(&packed(&s, SYS_uname, args![s.room(390)]).0);
    let before = s.bytes.borrow().clone();
    assert!(!packed(&s, SYS_fstat, args![0, s.room(144)]).1.unpack(&outputs, &s));
    assert!(*s.bytes.borrow() == before);
}

#[test]
fn a_hostile_packet_stays_inside_its_scratch_memory() {
    let (s, mut rng) = (Arena::new(), fastrand::Rng::with_seed(0));
    let header = [s.room(16), 16, s.words(&[s.room(9), 9]), 1, s.room(24), 24, 0, 0];
    let honest = [
        packed(&s, SYS_recvmmsg, args![3, s.words(&header), 1, 0, s.words(&[1, 0])]),
        packed(&s, SYS_getdents64, args![3, s.room(200), 200]),
        packed(&s, SYS_msgrcv, args![3, s.room(200), 100]),
        packed(&s, SYS_epoll_pwait, args![3, s.room(24), 2, 0, s.words(&[0]), 8]),
    ]
    .map(|(packet, _)| postcard::to_stdvec(&packet).unwrap());
    let mut accepted = 0;
    for _ in 0..100_000 {
        let mut bytes = honest[rng.usize(..honest.len())].clone();
        for _ in 0..rng.u8(1..4) {
            let at = rng.usize(..bytes.len());
            // One other byte, or a larger number in place of this one.
            let len = rng.choice([0, 0, 1, 2, 4]).unwrap();
            bytes.splice(at..=at, std::iter::repeat_n(0xff, len).chain([rng.u8(..) >> rng.u8(..8)]));
        }
        let Ok(packet) = postcard::from_bytes::<Packet>(&bytes) else { continue };
        let scratch = Probe::default();
        accepted += usize::from(packet.lay_out(SCRATCH, &scratch).is_some());
        let outputs = packet.gather(SCRATCH, rng.choice([-4, 0, 1, 1000, i64::MIN]).unwrap(), &scratch);
        assert!(packet.size() <= MAX_SIZE && scratch.end.get() <= packet.size());
        assert!(outputs.size() as u64 <= packet.size() && scratch.bytes_read.get() <= packet.size() + 64);
    }
    assert!(accepted > 1000, "only {accepted} packets got as far as scratch memory");
}
