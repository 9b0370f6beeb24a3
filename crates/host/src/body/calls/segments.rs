//! Attaching and detaching System V segments. The deputy does each for real, and the body has a stand-in.
//!
//! Neither call says how long the segment is. So before attaching, the runner asks home for that, to find a place for it in
//! the body. After detaching, home says which shared memory is left.

use std::ops::Range;

use roam_abi::cpu::{PAGE, USER_END};
use roam_image::memory::span;
use roam_image::script::Script;
use roam_image::window::Window;
use roam_protocol::Pid;
use roam_protocol::link::Request;
use roam_protocol::marshal::{Outputs, Packet, Receipt};
use roam_protocol::ranges::{self, Ranges};
use roam_stub::layout::{SCRIPT_DATA, ZONE};

use super::Then;
use crate::body::Body;

const SHMAT: u64 = libc::SYS_shmat as u64;
const SIZE_OFFSET: u64 = std::mem::offset_of!(libc::shmid_ds, shm_segsz) as u64;

impl Body {
    pub async fn on_attach(&mut self, tid: Pid, [segment, ..]: [u64; 6]) -> anyhow::Result<()> {
        self.park(tid).await?;
        let args = [segment, libc::IPC_STAT as u64, SCRIPT_DATA, 0, 0, 0];
        self.forward(tid, libc::SYS_shmctl as u64, args, Then::Attach)
    }

    /// Home has answered the question for the segment's status, and the thread is still parked before its `shmat`.
    pub async fn attach(&mut self, tid: Pid, receipt: &Receipt, result: i64, outputs: &Outputs) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        let registers = tracee.registers()?;
        let is_known = result == 0 && receipt.unpack(outputs, &Window { thread: &tracee, regions: None });
        let size = tracee.read_words(SCRIPT_DATA + SIZE_OFFSET).ok().filter(|_| is_known);
        let (Some([len]), [segment, _, flags, ..]) = (size, registers.args()) else {
            return self.refuse(tid, SHMAT, "names a segment whose size it may not ask for");
        };
        let when = |flag: i32, protection: i32| if flags & flag as u64 != 0 { protection } else { 0 };
        let protection = (libc::PROT_READ | libc::PROT_WRITE | when(libc::SHM_EXEC, libc::PROT_EXEC))
            & !when(libc::SHM_RDONLY, libc::PROT_WRITE);
        // The deputy's own idea of what is free at that address does not count.
        let at_home =
            |args: [u64; 6]| Packet::plain(SHMAT, [segment, args[0], flags | libc::SHM_REMAP as u64, 0, 0, 0]);
        self.map_by(tid, SHMAT, [0, len, protection as u64, libc::MAP_SHARED as u64, 0, 0], at_home).await
    }

    pub fn on_detach(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        self.ask(tid, Request::Packet(Packet::plain(libc::SYS_shmdt as u64, args)), Then::Detach(args[0]))
    }

    /// Unmaps the shared memory from `address` on that the deputy no longer has.
    pub async fn finish_detach(&mut self, tid: Pid, address: u64, left: &Ranges) -> anyhow::Result<()> {
        anyhow::ensure!(ranges::are_sound(left), "home's list of shared memory is malformed");
        self.park(tid).await?;
        let regions = self.regions.overlapping(address & !(PAGE - 1)..USER_END);
        let shared: Vec<Range<u64>> = regions.filter(|region| region.shared).map(|region| region.range).collect();
        let mut script = Script::default();
        for gone in ranges::subtract(&ranges::subtract(&shared, left), &[ZONE]) {
            script.call(libc::SYS_munmap, &span(&gone));
        }
        script.run(&self.tracee(tid)?).await?;
        Ok(())
    }
}
