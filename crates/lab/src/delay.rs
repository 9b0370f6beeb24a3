//! Delays every packet that crosses the switch.
//!
//! Many kernels are built without `netem`, so the switch routes each packet out to a TUN device, and a thread writes it
//! back when its time has come. A connection's packets all take one queue, and so stay in order.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roam_os::tun;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::network;

const DEVICE: &str = "delay";
/// A thread passes on about 100,000 packets a second.
const QUEUES: usize = 4;
/// Each queue drops what comes beyond this, as a switch does.
const MOST_PACKETS: usize = 8192;

pub struct Delay {
    one_way: Duration,
    queues: Vec<File>,
}

impl Delay {
    /// Diverts the traffic of the caller's network, which must be the switch's. None passes until [`Delay::start`].
    pub fn divert(round_trip: Duration) -> Result<Delay> {
        let queues = (0..QUEUES).map(|_| tun::open_queue(DEVICE)).collect::<Result<_, _>>();
        let queues = queues.context("making a TUN device, which --delay needs")?;
        for device in ["all", DEVICE] {
            std::fs::write(format!("/proc/sys/net/ipv4/conf/{device}/rp_filter"), "0")?;
        }
        network::ip(&format!(
            "link set {DEVICE} txqueuelen {MOST_PACKETS} up
             route add default dev {DEVICE} table 100
             rule add not iif {DEVICE} table 100\n"
        ))?;
        Ok(Delay { one_way: round_trip / 2, queues })
    }

    pub fn start(self) {
        for queue in self.queues {
            std::thread::spawn(move || pass_on(&queue, self.one_way));
        }
    }
}

fn pass_on(mut queue: &File, delay: Duration) -> ! {
    // A wire waits for no core, and for no other timer.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
    let _ = rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN));
    let (mut packets, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), vec![0; tun::LARGEST_PACKET_BYTES]);
    loop {
        while let Some((_, packet)) = packets.pop_front_if(|(due, _)| *due <= Instant::now()) {
            let _ = queue.write(&packet);
        }
        match queue.read(&mut buffer) {
            Ok(_) if packets.len() >= MOST_PACKETS => {}
            Ok(length) => packets.push_back((Instant::now() + delay, buffer[..length].to_vec())),
            Err(_) => {
                let wait = packets.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
                let wait = wait.and_then(|wait| Timespec::try_from(wait).ok());
                let _ = poll(&mut [PollFd::new(queue, PollFlags::IN)], wait.as_ref());
            }
        }
    }
}
