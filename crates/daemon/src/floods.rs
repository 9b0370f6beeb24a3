//! Has the kernel drop most of what a flooding address sends, before it costs the daemon anything.
//!
//! The daemon comes before all guests, so serving a flood would starve them. Shutting the address out would not do,
//! since any user of a member can flood from it. So what that member's roam sends bears a mark that its users cannot make.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::time::Duration;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_LD, BPF_LEN, BPF_MISC, BPF_RSH, BPF_W};
use libc::{BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_RET, BPF_SUB, BPF_TAX, BPF_X};
use roam_os::sockets::{self, Instruction};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

/// So many arrivals from one address in a period are a flood. As connections they take about 2% of a core.
const FLOOD: u32 = 1000;
const PERIOD: Duration = Duration::from_secs(1);
/// Of a flooding address's unmarked packets, one in so many still passes. That shows whether the flood goes on, and lets
/// a newcomer in at last. The number grows by this factor while the rest is still a flood, and halves in each calm period.
const THINNING: u32 = 8;
const CALM: u32 = FLOOD / (4 * THINNING);
/// The kernel limits the size of a filter.
const MOST_FLOODERS: usize = 256;
const MOST_COUNTED: usize = 16 * MOST_FLOODERS;

/// Which packets pass, whatever their address.
#[derive(Clone, Copy)]
pub enum Exempt {
    /// All of TCP but requests for a connection.
    Established,
    /// Those too that have these bytes at this offset of their data.
    SynWith(usize, [u8; 16]),
    /// Datagrams from this port, or from one that only root can have.
    DatagramsFrom(u16),
}

pub struct FloodFilter {
    socket: OwnedFd,
    exempt: Exempt,
    /// When this period began, and the arrivals in it.
    counts: RefCell<(Instant, HashMap<Key, u32>)>,
    flooders: RefCell<HashMap<Key, Flooder>>,
}

struct Flooder {
    /// A power of two.
    one_in: u32,
    /// Since the last look at whether it has calmed down.
    arrivals: u32,
}

/// The last 32 bits of an address.
type Key = u32;

impl FloodFilter {
    pub fn new(socket: impl AsFd, exempt: Exempt) -> io::Result<Rc<Self>> {
        let (socket, counts) = (socket.as_fd().try_clone_to_owned()?, RefCell::new((Instant::now(), HashMap::new())));
        // The socket may come from an earlier daemon.
        let _ = sockets::detach_filter(socket.as_fd());
        Ok(Rc::new(Self { socket, exempt, counts, flooders: RefCell::default() }))
    }

    /// Counts a connection, or a datagram that was of no use.
    pub fn count(self: &Rc<Self>, from: IpAddr) {
        let from = from.to_canonical();
        let key = match from {
            // This machine's own users can take its CPU anyway, and would shut out its other programs.
            from if from.is_loopback() => return,
            IpAddr::V4(from) => from.to_bits(),
            IpAddr::V6(from) => from.to_bits() as u32,
        };
        let (now, (began, counts), mut flooders) =
            (Instant::now(), &mut *self.counts.borrow_mut(), self.flooders.borrow_mut());
        if now > *began + PERIOD || counts.len() > MOST_COUNTED {
            (*began, *counts) = (now, HashMap::new());
        }
        let count = counts.entry(key).or_default();
        *count += 1;
        flooders.entry(key).and_modify(|flooder| flooder.arrivals += 1);
        let is_new = !flooders.contains_key(&key);
        if *count < FLOOD || is_new && flooders.len() >= MOST_FLOODERS {
            return;
        }
        let flooder = flooders.entry(key).or_insert(Flooder { one_in: 1, arrivals: FLOOD });
        (*count, flooder.one_in) = (0, flooder.one_in.checked_mul(THINNING).unwrap_or(flooder.one_in));
        drop(flooders);
        self.install();
        if is_new {
            tracing::warn!(%from, "a flood comes from this address, so most of what is not roam's is dropped");
            spawn_local(self.clone().relent(key));
        }
    }

    async fn relent(self: Rc<Self>, key: Key) {
        while self.flooders.borrow().contains_key(&key) {
            sleep(PERIOD).await;
            let mut flooders = self.flooders.borrow_mut();
            if let Some(flooder) = flooders.get_mut(&key)
                && std::mem::take(&mut flooder.arrivals) < CALM
            {
                flooder.one_in /= 2;
                flooders.retain(|_, flooder| flooder.one_in > 1);
                drop(flooders);
                self.install();
            }
        }
    }

    fn install(&self) {
        let (socket, flooders) = (self.socket.as_fd(), self.flooders.borrow());
        let installed = match flooders.is_empty() {
            true => sockets::detach_filter(socket),
            false => sockets::attach_filter(socket, &program(self.exempt, &flooders)),
        };
        let _ = installed.inspect_err(|error| tracing::warn!(%error, "filtering a flood"));
    }
}

const PASS: Instruction = step(BPF_RET, u32::MAX);
const DROP: Instruction = step(BPF_RET, 0);

/// The kernel shows it each packet from the header of TCP or UDP on.
fn program(exempt: Exempt, flooders: &HashMap<Key, Flooder>) -> Vec<Instruction> {
    const TCP_FLAGS: u32 = 13;
    const SYN: u32 = 2;
    let established = [load(BPF_B, TCP_FLAGS), skip(BPF_JSET, SYN, 1, 0), PASS];
    let mut program = match exempt {
        Exempt::Established => established.to_vec(),
        Exempt::SynWith(offset, mark) => [&established[..], &pass_if_marked(offset as u32, mark)].concat(),
        Exempt::DatagramsFrom(port) => {
            vec![load(BPF_H, 0), skip(BPF_JEQ, port.into(), 1, 0), skip(BPF_JGE, 1024, 1, 0), PASS]
        }
    };
    let random = (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32;
    program.extend([load(BPF_W, random), step(BPF_MISC | BPF_TAX, 0)]);
    // The first byte has the version of IP, which says where the source address ends.
    let ip = libc::SKF_NET_OFF as u32;
    program.extend([load(BPF_B, ip), skip(BPF_JGE, 6 << 4, 2, 0)]);
    program.extend([load(BPF_W, ip + 12), step(BPF_JMP | BPF_JA, 1), load(BPF_W, ip + 20)]);
    for (left, (key, flooder)) in (0..flooders.len() as u32).rev().zip(flooders) {
        let to_the_draw = step(BPF_JMP | BPF_JA, 3 * left + 1);
        program.extend([skip(BPF_JEQ, *key, 0, 2), step(BPF_LD | BPF_IMM, flooder.one_in - 1), to_the_draw]);
    }
    program.extend([PASS, skip(BPF_JSET | BPF_X, 0, 0, 1), DROP, PASS]);
    program
}

fn pass_if_marked(offset: u32, mark: [u8; 16]) -> Vec<Instruction> {
    const TCP_HEADER_WORDS: u32 = 12;
    let mut steps = vec![PASS];
    // From the end, so that each mismatch knows how far to skip.
    for (index, word) in mark.as_chunks().0.iter().enumerate() {
        let compare = skip(BPF_JEQ, u32::from_be_bytes(*word), 0, steps.len() as u8);
        steps.splice(..0, [step(BPF_LD | BPF_W | BPF_IND, offset + 4 * index as u32), compare]);
    }
    let header_bytes = [load(BPF_B, TCP_HEADER_WORDS), step(BPF_ALU | BPF_AND, 0xf0), step(BPF_ALU | BPF_RSH, 2)];
    let data_bytes = [step(BPF_MISC | BPF_TAX, 0), step(BPF_LD | BPF_LEN, 0), step(BPF_ALU | BPF_SUB | BPF_X, 0)];
    // A load beyond the packet's end would drop it.
    let is_long_enough = skip(BPF_JGE, offset + mark.len() as u32, 0, steps.len() as u8);
    [&header_bytes[..], &data_bytes, &[is_long_enough], &steps].concat()
}

const fn step(code: u32, k: u32) -> Instruction {
    Instruction { code: code as u16, jt: 0, jf: 0, k }
}

fn load(width: u32, offset: u32) -> Instruction {
    step(BPF_LD | width | BPF_ABS, offset)
}

/// Compares what was loaded with `k`, and skips so many instructions.
fn skip(comparison: u32, k: u32, if_true: u8, if_false: u8) -> Instruction {
    Instruction { jt: if_true, jf: if_false, ..step(BPF_JMP | comparison, k) }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn the_filter_drops_only_a_flooders_unmarked_datagrams() {
        let bind = |address| UdpSocket::bind((address, 0)).unwrap();
        let [receiver, flooder, marked, other] = ["127.0.0.1", "127.0.0.2", "127.0.0.2", "127.0.0.3"].map(bind);
        let keys = (1..MOST_FLOODERS as Key).chain([0x7f00_0002]);
        let flooders = keys.map(|key| (key, Flooder { one_in: 1 << 31, arrivals: 0 })).collect();
        let exempt = Exempt::DatagramsFrom(marked.local_addr().unwrap().port());
        sockets::attach_filter(receiver.as_fd(), &program(exempt, &flooders)).unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        for passes in [marked, other] {
            for sender in [&flooder, &passes] {
                sender.send_to(b"", receiver.local_addr().unwrap()).unwrap();
            }
            assert_eq!(receiver.recv_from(&mut []).unwrap().1, passes.local_addr().unwrap());
        }
    }
}
