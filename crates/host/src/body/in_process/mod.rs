//! Lets a body answer its frequent calls by itself, at about their native cost.
//!
//! When the runner has answered several calls from one instruction, it patches that instruction to go to the stub. Whenever
//! it then answers a call from there, it also publishes the answer in a table, where the stub finds it the next time.
//! What the stub does not find goes to the runner as before, so the patches can be taken out at any moment.
//!
//! By default only the stub's own instructions are patched, which serves the CPU clocks. Those of the C library take
//! `roam run --patch-libc`, since a program that reads that code would find the patches, and nothing tells the runner of a read.
//! It makes such a call about a hundred times as fast, so it suits programs that make thousands a second: see
//! journal/cause-readable-patches.md.
//!
//! A thread is taken out of all this code as it is parked. So no signal frame, image or child points into it.

mod patches;
mod table;

use std::collections::HashMap;
use std::ops::Range;

use roam_abi::cpu::Registers;
use roam_abi::filter;
use roam_image::memory::pages;
use roam_image::script::Script;
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_stub::layout::{CODE, ZONE};

use self::patches::Patches;
pub(super) use self::table::{Answer, Call, Guard, Table};
use super::{Body, Phase};

/// Patching takes about as long as this many trips to the runner.
const HOT_CALLS: u32 = 16;
/// At this many, the counts of all instructions start afresh.
const MOST_SITES: usize = 1024;

#[derive(Default)]
pub(super) struct InProcess {
    patches: Patches,
    /// From the first patch on.
    table: Option<Table>,
    /// How many calls the runner has answered from each instruction that is not patched.
    calls: HashMap<u64, u32>,
    /// The code in which the runner sees each `madvise`.
    watched: Vec<Range<u64>>,
    /// An instruction that is to be patched at the body's next turn.
    hot_site: Option<u64>,
}

impl InProcess {
    /// For a call that the runner is answering, and that the stub could. Returns where to publish the answer, if it would
    /// be found there.
    pub fn table_for(&mut self, notice: &Notice) -> Option<&mut Table> {
        if self.patches.is_origin(notice.return_address) {
            return self.table.as_mut();
        } else if self.calls.len() >= MOST_SITES {
            self.calls.clear();
        }
        let site = notice.return_address.wrapping_sub(2);
        let calls = self.calls.entry(site).or_default();
        *calls = calls.wrapping_add(1);
        // One that cannot be patched is tried ever more rarely.
        if *calls >= HOT_CALLS && calls.is_power_of_two() {
            self.hot_site = Some(site);
        }
        None
    }

    pub fn take_hot_site(&mut self) -> Option<u64> {
        self.hot_site.take()
    }

    /// Whether the stub may have answered calls that the runner knows nothing of.
    pub fn is_in_use(&self) -> bool {
        self.table.is_some()
    }

    pub fn forget_context(&mut self) {
        self.table.iter_mut().for_each(Table::forget_context);
    }

    pub fn forget_thread(&mut self, tid: Pid) {
        self.table.iter_mut().for_each(|table| table.forget_thread(tid));
    }

    /// The registers that the program would have without patches.
    pub fn hide(&self, registers: Registers) -> Registers {
        self.patches.hide(registers)
    }

    /// Gives a child that has just been forked the program's own code.
    pub fn clean_child(&self, child: &Tracee) -> std::io::Result<()> {
        self.patches.revert(child)
    }
}

impl Body {
    pub(super) async fn patch(&mut self, site: u64) -> anyhow::Result<()> {
        // A pre-copy would carry the patched pages off.
        let is_allowed = !self.session.is_logged && (self.session.patches_libc || ZONE.contains(&site));
        // The stub must not answer a call that has to go home.
        let is_allowed = is_allowed && !self.threads.values().any(|thread| thread.is_repeating);
        if !is_allowed || self.departure.is_some() || !matches!(self.phase, Phase::Running) {
            return Ok(());
        }
        self.park_all().await?;
        let leader = self.tracee(self.pid)?;
        if self.in_process.table.is_none() {
            // The process may be at its limit of address space or of mappings.
            self.in_process.table = Table::map(&leader).await.ok();
        }
        if self.in_process.table.is_some() && self.add_patch(&leader, site).await.is_err() {
            self.remove_patches().await?;
        }
        self.release_all().await
    }

    /// An `madvise` could drop one page of a patch and leave the other, so from now on it stops if it reaches into this library.
    async fn add_patch(&mut self, leader: &Tracee, site: u64) -> std::io::Result<()> {
        self.in_process.patches.add(leader, &self.regions, site)?;
        let is_watched = self.in_process.watched.iter().chain([&ZONE]).any(|range| range.contains(&site));
        let is_patched = self.in_process.patches.overlap(&(site..site + 1));
        if let Some(code) = self.regions.at(site).filter(|_| is_patched && !is_watched) {
            let (library, mut script) =
                (code.range.start.saturating_sub(code.offset)..code.range.end, Script::default());
            script.wear(&filter::advice(&library, CODE));
            script.run(leader).await?;
            self.in_process.watched.push(library);
        }
        Ok(())
    }

    /// Whether the call that a filter has stopped is an `madvise` on patched code.
    pub(super) fn is_advising_patches(&mut self, tid: Pid) -> anyhow::Result<bool> {
        let Registers { orig_rax: nr, rdi: start, rsi: len, .. } = self.tracee(tid)?.registers()?;
        Ok(nr == libc::SYS_madvise as u64 && self.in_process.patches.overlap(&pages(start, len)))
    }

    /// Leaves all threads parked.
    pub(super) async fn remove_patches(&mut self) -> anyhow::Result<()> {
        self.park_all().await?;
        self.collect_counts();
        Ok(std::mem::take(&mut self.in_process.patches).revert(&self.tracee(self.pid)?)?)
    }

    /// To be called before a call of this thread's unmaps these addresses, or maps them anew. It may park the thread.
    pub(super) async fn remove_patches_in(&mut self, caller: Pid, range: Range<u64>) -> anyhow::Result<()> {
        if self.in_process.patches.overlap(&range) {
            self.remove_patches().await?;
            for tid in self.tids().into_iter().filter(|tid| *tid != caller) {
                self.release(tid).await?;
            }
        }
        Ok(())
    }

    pub(super) fn collect_counts(&self) {
        if let Some(counts) = self.in_process.table.as_ref().map(Table::take_counts) {
            self.meter(|meter| meter.count_answers(counts.calls, counts.reads, counts.bytes));
        }
    }
}
