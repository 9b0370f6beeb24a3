//! Calls that come from the body: each is let in once, made by the deputy thread, and answered only when it is done.

use anyhow::Context;
use roam_abi::cpu::Registers;
use roam_abi::table;
use roam_faults::{Bug, point};
use roam_image::script::is_error;
use roam_image::window::Window;
use roam_os::maps::Index;
use roam_protocol::Pid;
use roam_protocol::link::{Call, Order, Outcome, Request, Signal};
use roam_protocol::marshal::{MAX_SIZE, Packet};
use roam_stub::code;

use super::moving::Recall;
use super::{Process, deputy};
use crate::desk::{Desk, InHand, Review};
use crate::{obstacles, privileges};

impl Process {
    pub(super) async fn on_call(&mut self, call: Call) -> anyhow::Result<()> {
        if matches!(&call.request, Request::Packet(packet) if packet.nr() == libc::SYS_execve as u64) {
            point("exec-asked", self.pid).await;
        }
        let (tid, is_held) = (call.tid, self.is_held());
        let call = self.consider_access(call);
        let copies_view = match &call.request {
            Request::Packet(packet) => self.check_copy(tid, packet.nr(), packet.args()),
            _ => Ok(()),
        };
        // The thread may have been killed while its call was on the way.
        let Some(thread) = self.threads.get_mut(&tid) else { return Ok(()) };
        let desk = thread.desk.as_mut().context("a call for a thread that is not away")?;
        if !desk.sequence_check.admit(call.sequence, call.withdrawals) {
            return Ok(());
        }
        anyhow::ensure!(desk.in_hand.is_none() && desk.waiting.is_none(), "a thread made two calls at once");
        if let Err(obstacle) = copies_view {
            self.recall = Some(Recall { reason: obstacle.to_string(), errand: Some(tid) });
            return Ok(());
        }
        match call.request {
            Request::GoHome { reason, is_call } => {
                self.recall = Some(Recall { reason, errand: is_call.then_some(tid) })
            }
            Request::CannotShare(reason) => self.stop_sharing(reason),
            Request::Packet(packet)
                if !is_held && !thread.parked && desk.remainder.is_none() && packet.size() <= desk.buffer_bytes =>
            {
                self.post(tid, call.sequence, packet)?
            }
            _ => {
                desk.waiting = Some(call);
                if thread.parked {
                    return self.release(tid).await;
                } else if !is_held {
                    thread.tracee.interrupt()?;
                }
            }
        }
        Ok(())
    }

    /// Does what needs the deputy thread parked.
    pub(super) async fn do_deskwork(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (is_held, tracee) = (self.is_held(), self.thread(tid)?.tracee.clone());
        let desk = self.desk(tid)?;
        let Some(Call { sequence, request, .. }) = desk.waiting.take_if(|_| !is_held) else {
            if desk.in_hand.is_none() && desk.is_oversized() {
                desk.resize(&tracee, 0).await?;
            }
            return Ok(());
        };
        let Request::Packet(packet) = request else {
            desk.remainder = None;
            return match request {
                Request::Fault(info) => self.on_fault(tid, info).await,
                Request::Clone { flags } => {
                    self.count_call();
                    self.clone_deputy(tid, sequence, flags).await
                }
                _ => Ok(()),
            };
        };
        if packet.size() > desk.buffer_bytes && desk.resize(&tracee, packet.size().min(MAX_SIZE)).await.is_err() {
            let reason = format!("it called {} with more data than its deputy has room for", table::name(packet.nr()));
            self.recall = Some(Recall { reason, errand: Some(tid) });
            return Ok(());
        }
        self.post(tid, sequence, packet)
    }

    fn post(&mut self, tid: Pid, sequence: u64, packet: Packet) -> anyhow::Result<()> {
        self.close_outlets_for(&packet);
        let thread = self.thread(tid)?;
        let desk = thread.desk.as_mut().context("no desk")?;
        let scratch = Window { thread: &thread.tracee, regions: None };
        let (nr, args) = (packet.nr(), packet.lay_out(desk.buffers(), &scratch).context("a malformed call")?);
        tracing::trace!(%tid, call = table::name(nr), ?args);
        desk.mailbox.post(nr, args);
        desk.in_hand = Some(InHand { sequence, packet, args, review: Review::Open });
        let is_resumed = desk.remainder.is_some();
        if is_resumed {
            let mut registers = Registers { rax: nr, rip: code::serving(), ..desk.idle(thread.tracee.registers()?) };
            registers.set_args(args);
            thread.tracee.set_registers(registers)?;
            thread.owed = desk.remainder.take().map(|rest| rest.give(&thread.tracee)).transpose()?;
        } else {
            thread.entry.began_ns = Some(roam_os::clock::monotonic_ns());
        }
        self.record.calls.add(nr);
        if !is_resumed {
            self.count_call();
        }
        self.placing.call_begun(is_resumed);
        Ok(())
    }

    pub(super) fn count_call(&self) {
        self.job.totals.borrow_mut().calls_forwarded += 1;
    }

    pub(super) fn finished_call(&self) -> Option<(Pid, i64)> {
        let finished = |desk: &Desk| {
            desk.in_hand.as_ref().filter(|call| call.review != Review::Doubted).and_then(|_| desk.mailbox.result())
        };
        self.threads.iter().find_map(|(tid, thread)| Some((*tid, finished(thread.desk.as_ref()?)?)))
    }

    pub(super) async fn on_result(&mut self, tid: Pid, result: i64) -> anyhow::Result<()> {
        if self.doubts_result(tid, result)? {
            return Ok(());
        }
        self.desk(tid)?.mailbox.clear();
        if Bug::RepeatedCall.is_planted()
            && self.job.totals.borrow().calls_forwarded.is_multiple_of(100)
            && let Some(call) = self.desk(tid)?.in_hand.take_if(|call| call.packet.nr() == libc::SYS_write as u64)
        {
            return self.post(tid, call.sequence, call.packet);
        }
        self.finish(tid, result, Vec::new()).await?;
        if self.desk(tid)?.is_oversized() {
            self.thread(tid)?.tracee.interrupt()?;
        }
        Ok(())
    }

    /// Answers the call in hand. Its signals arrive with the answer, as they do natively.
    pub(super) async fn finish(&mut self, tid: Pid, result: i64, signals: Vec<Signal>) -> anyhow::Result<()> {
        let (tracee, desk) = (self.thread(tid)?.tracee.clone(), self.desk(tid)?);
        let InHand { sequence, packet, args, .. } = desk.in_hand.take().context("no call in hand")?;
        tracing::trace!(%tid, call = table::name(packet.nr()), result);
        let buffers = desk.buffers();
        let result = match self.amend_call(tid, packet.nr(), args, result).await {
            Ok(result) => result,
            Err(obstacle) => return self.redo_at_home(tid, &obstacle, signals),
        };
        let outputs = packet.gather(buffers, result, &Window { thread: &tracee, regions: None });
        // What was gathered from a dying deputy may be incomplete, and the body must not act on it.
        tracee.live_tid()?;
        self.note_write(tid, &packet, result);
        self.record.kernel_io.take();
        let mut outcome = Outcome::Done { result, outputs };
        match packet.nr() as i64 {
            _ if is_error(result) => {}
            libc::SYS_mmap => {
                let region = Index::open(tid.0)?.at(result as u64).context("a mapping that is not there")?;
                match self.outcome_of_map(tid, region).await {
                    Ok(mapped) => outcome = mapped,
                    // The deputy's mapping goes with the rest of what the body does not have.
                    Err(obstacle) => return self.redo_at_home(tid, &obstacle, signals),
                }
            }
            libc::SYS_open | libc::SYS_openat | libc::SYS_openat2 => {
                self.recall_for(obstacles::descriptor(self.pid, &tracee.task()?, result as i32));
                self.offer_file(tid, &packet, result as i32);
            }
            nr if privileges::may_change(nr as u64, &args) => {
                self.recall_for(privileges::check(tid, self.job.spec.uid))
            }
            libc::SYS_setrlimit | libc::SYS_prlimit64 if self.threads[&tid].group == self.pid => self.heed_limits()?,
            _ => {}
        }
        self.reply(tid, sequence, outcome, signals);
        Ok(())
    }

    pub(super) fn reply(&mut self, tid: Pid, sequence: u64, outcome: Outcome, signals: Vec<Signal>) {
        self.check_copies();
        self.order(Order::Reply { tid, sequence, outcome, signals });
        if !self.halting && self.threads.values().all(|thread| thread.group == self.pid) {
            self.placing.call_answered();
        }
    }

    /// Withdraws the call in hand, of which nothing remains.
    fn redo_at_home(&mut self, tid: Pid, obstacle: &anyhow::Error, signals: Vec<Signal>) -> anyhow::Result<()> {
        self.recall = Some(Recall { reason: format!("{obstacle:#}"), errand: signals.is_empty().then_some(tid) });
        Ok(self.send_signals(tid, signals)?)
    }

    pub(super) fn heed_limits(&mut self) -> anyhow::Result<()> {
        self.close_outlets();
        self.order(Order::Limits(deputy::limits(&self.any_thread()?)?));
        self.cpu_watch.look_again();
        Ok(())
    }

    fn recall_for(&mut self, check: anyhow::Result<()>) {
        if let Err(obstacle) = check {
            self.recall = Some(Recall { reason: obstacle.to_string(), errand: None });
        }
    }

    pub(super) fn desk(&mut self, tid: Pid) -> std::io::Result<&mut Desk> {
        self.thread(tid)?.desk.as_mut().ok_or_else(roam_os::tracee::gone)
    }
}
