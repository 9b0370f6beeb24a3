//! Calls that come from the body: each is let in once, made by the deputy thread, and answered only when it is done.
//!
//! This is the general path. While the task has nothing to do, a link thread serves ordinary calls in its place (`direct`).

mod cpu_timers;
pub mod ctrl_c;
pub mod deferred;
mod direct;
pub mod forks;
mod fscache;
pub mod handlers;
mod large_reads;
mod large_writes;
pub mod late_handlers;
pub mod mapped_files;
mod repeats;
mod shared_memory;
mod sibling_signals;
pub mod signals;

use crate::calls::duplicate::Affected;
use crate::calls::slot::{PostedCall, Slot};
use crate::calls::tally::Tally;
use anyhow::Context;
use roam_abi::cpu::Registers;
use roam_abi::table;
use roam_faults::{Bug, point};
use roam_image::memory::pages;
use roam_image::script::is_error;
use roam_os::maps::{self, Index};
use roam_os::tracee::gone;
use roam_protocol::link::{BESIDE_SPAWN, Call, Order, Outcome, Request, Signal};
use roam_protocol::marshal::{MAX_SIZE, NO_ROOM, Packet};
use roam_protocol::{Pid, ranges};
use roam_stub::code;

use crate::process::Process;
use crate::process::moving::Recall;
use crate::process::moving::deputy;
use crate::trace::call_name::CallName;
use crate::trace::interrupted::Interrupted;
use crate::trace::obstacles;
use crate::trace::privileges;
use crate::trace::spare;

impl Process {
    pub async fn on_call(&mut self, call: Call) -> anyhow::Result<()> {
        if matches!(&call.request, Request::Packet(packet) if packet.nr() == libc::SYS_execve as u64) {
            point("exec-asked", self.pid).await;
        }
        if !self.program.spent_handlers.is_empty() {
            Box::pin(self.note_call_after_handler(&call)).await?;
            if !self.record.is_away() {
                return Ok(());
            }
        }
        if let Request::Packet(packet) = &call.request {
            self.record.note_carried(packet.input_bytes());
        }
        self.review_deputys_niceness(&call);
        self.check_owed_inputs(&call.request).await?;
        let (tid, is_held) = (call.tid, self.record.is_held_here());
        match &call.request {
            Request::Packet(packet) if spare::shows_own(packet) => self.record.dismiss_spare().await?,
            Request::Packet(packet) if spare::shows_any(packet) => self.dismiss_all_spares().await,
            _ => {}
        }
        if let (Request::Access(..) | Request::Clone { .. }, Ok(slot)) = (&call.request, self.threads.slot(tid)) {
            slot.expect_no_repeat()?;
        }
        let call = self.consider_portals(call);
        let call = self.consider_access(call).await;
        let Some(call) = self.yield_to_ctrl_c(call)? else { return Ok(()) };
        let call = self.consider_shared_filling(call);
        let copies_view = match &call.request {
            Request::Packet(packet) => {
                self.check_copy(tid, packet.nr(), packet.args()).and_then(|()| self.check_pins(packet))
            }
            _ => Ok(()),
        };
        // The thread may have been killed while its call was on the way.
        let Some(thread) = self.threads.get_mut(&tid) else { return Ok(()) };
        let is_parked = thread.is_parked();
        let slot = thread.slot.as_mut().context("a call for a thread that is not away")?;
        if !slot.sequence_check.admit(call.sequence, call.withdrawals) {
            slot.owe_repeat();
            return Ok(());
        }
        slot.cpu_ns = call.cpu_ns;
        anyhow::ensure!(slot.posted.is_none() && slot.waiting.is_none(), "a thread made two calls at once");
        if let Err(obstacle) = copies_view {
            self.recall = Some(Recall { reason: obstacle.to_string(), native_call: Some(tid) });
            return Ok(());
        }
        if let Request::Packet(packet) = &call.request {
            for address in Slot::times_in_place(packet) {
                self.thread(tid)?.tracee.fault_in(address, size_of::<libc::timespec>() as u64).await;
            }
        }
        self.ask_for_room(tid, &call.request)?;
        let tracee = self.thread(tid)?.tracee.clone();
        let fills_bytes = self.bytes_to_fill(&tracee, &call.request);
        let slot = self.threads.slot(tid)?;
        let needs_parking = slot.saved_call.is_some() || slot.leads_to_repeat(&call) || call.is_overtaken;
        let is_free = !is_held && !is_parked && !needs_parking && !slot.waits_for_budget();
        match call.request {
            Request::GoHome { reason, .. }
                if [NO_ROOM, BESIDE_SPAWN].iter().any(|end| reason.ends_with(end))
                    && !self.placing.could_fit_home(fills_bytes) =>
            {
                self.send_reply(tid, call.sequence, Outcome::TooLargeForHome, Vec::new())
            }
            // The thread stays in its call, which a signal or a move withdraws as any other.
            Request::GoHome { reason, is_call: true, .. } if !self.placing.may_come_home(fills_bytes) => {
                self.recovery.note_waiting_return(Recall { reason, native_call: Some(tid) })
            }
            Request::GoHome { reason, is_call, .. } => {
                self.recall = Some(Recall { reason, native_call: is_call.then_some(tid) })
            }
            Request::CannotShare(reason) => self.stop_sharing(reason),
            Request::MayProtect(range, rights) => {
                Box::pin(self.on_may_protect(tid, call.sequence, range, rights)).await
            }
            Request::Packet(packet) if is_free && slot.has_room_for(&packet) => {
                if self.may_close(tid, packet.nr(), packet.args()).await {
                    self.post(tid, call.sequence, packet, false)?
                }
            }
            _ => {
                slot.waiting = Some(call);
                if is_parked {
                    return self.release(tid).await;
                } else if !is_held && slot.needs_trap() {
                    self.thread(tid)?.tracee.interrupt()?;
                }
            }
        }
        Ok(())
    }

    fn consider_portals(&mut self, call: Call) -> Call {
        let Some(request) = self.program.portals.divert(&call.request) else { return call };
        Call { request, ..call }
    }

    /// Does what needs the deputy thread parked.
    pub async fn serve_parked(&mut self, tid: Pid) -> anyhow::Result<()> {
        Box::pin(self.cut_write(tid)).await?;
        let (is_held, tracee) = (self.record.is_held_here(), self.thread(tid)?.tracee.clone());
        let slot = self.threads.slot(tid)?;
        let may_begin = !is_held && !slot.waits_for_budget();
        let leads_to_repeat = slot.waiting.as_ref().is_some_and(|call| slot.leads_to_repeat(call));
        let Some(Call { sequence, request, precedes_repeat, is_overtaken, room: _room, .. }) =
            slot.waiting.take_if(|_| may_begin)
        else {
            if slot.posted.is_none() && slot.is_oversized() {
                slot.resize(&tracee, 0).await?;
            }
            return Ok(());
        };
        if matches!(request, Request::TakeSignals) {
            return self.hand_over_signals(tid, sequence).await;
        }
        let Request::Packet(packet) = request else {
            if matches!(request, Request::Fault(_)) && slot.saved_call.is_some() {
                let reason = "the code of a call that it is in has changed".to_owned();
                self.recall = Some(Recall { reason, native_call: None });
                return Ok(());
            }
            slot.expect_no_repeat()?;
            return match request {
                Request::Fault(info) => self.on_fault(tid, info).await,
                Request::NoRoomForFrame(failed) => Ok(self.force_segv(tid, failed).await?),
                Request::Clone { flags } => {
                    self.count(|tally| tally.add(libc::SYS_clone as u64));
                    self.clone_deputy(tid, sequence, flags).await
                }
                _ => Ok(()),
            };
        };
        if !slot.has_room_for(&packet) && slot.resize(&tracee, packet.size().min(MAX_SIZE)).await.is_err() {
            let reason = format!("it called {} with more data than its deputy has room for", table::name(packet.nr()));
            self.recall = Some(Recall { reason, native_call: Some(tid) });
            return Ok(());
        }
        if leads_to_repeat && self.await_repeat(tid, sequence, &packet, precedes_repeat).await? {
            return Ok(());
        }
        if self.may_close(tid, packet.nr(), packet.args()).await {
            self.post(tid, sequence, packet, is_overtaken)
        } else {
            Ok(())
        }
    }

    fn post(&mut self, tid: Pid, sequence: u64, packet: Packet, is_overtaken: bool) -> anyhow::Result<()> {
        if self.dies_instead(tid, packet.nr()) {
            return Ok(());
        }
        if packet.nr() == libc::SYS_exit_group as u64 {
            self.send_delayed_ctrl_c()?;
        }
        // So that a close is the last one if it would be natively.
        self.close_duplicates(Affected::by(&packet));
        self.threads.drop_kept_files();
        let (thread, nr) = (self.threads.at(tid)?, packet.nr());
        let slot = thread.slot.as_mut().context("no slot")?;
        // Before the mailbox has it, since the thread might then make it.
        slot.saved_call.as_ref().map(|saved| saved.is_for(CallName::new(nr, *packet.args()))).transpose()?;
        let began_ns = roam_os::clock::monotonic_ns();
        let args = slot.post(sequence, packet, Some(&thread.tracee)).context("a malformed call")?;
        tracing::trace!(%tid, call = table::name(nr), ?args);
        let (is_resumed, is_repeated) = (slot.saved_call.is_some(), slot.stop_awaiting_repeat());
        // The thread is put inside the call before it can take a signal.
        if is_resumed || is_repeated || is_overtaken {
            let mut registers = Registers { rax: nr, rip: code::serving(), ..slot.idle(thread.tracee.registers()?) };
            registers.set_args(args);
            thread.tracee.set_registers(registers)?;
            let rest = slot.saved_call.take().map(|rest| rest.give(&thread.tracee)).transpose()?;
            let rest = rest.flatten().unwrap_or(Interrupted::unbegun(CallName::new(nr, args)));
            thread.interrupted = Some(Interrupted { is_overtaken, ..rest });
        }
        thread.note_posted_call();
        if !is_resumed {
            thread.entry.began_ns = Some(began_ns);
            self.count(|tally| tally.add(nr));
        }
        self.placing.call_begun(is_resumed);
        Ok(self.keep_write(tid)?)
    }

    fn count(&self, change: impl FnOnce(&mut Tally)) {
        let mut tally = self.record.tally.get();
        change(&mut tally);
        self.record.tally.set(tally);
    }

    pub async fn on_result(&mut self, tid: Pid, result: i64) -> anyhow::Result<()> {
        if self.sends_ctrl_c_first(tid, result)? || !self.pass_on_sent_signal(tid, result).await? {
            return Ok(());
        }
        self.threads.slot(tid)?.mailbox.clear();
        if Bug::RepeatedCall.is_planted()
            && self.job.next_number().is_multiple_of(100)
            && let Some(call) =
                self.threads.slot(tid)?.posted.take_if(|call| call.packet.nr() == libc::SYS_write as u64)
        {
            return self.post(tid, call.sequence, call.packet, false);
        }
        self.finish(tid, result, Vec::new()).await?;
        if self.threads.slot(tid)?.is_oversized() {
            self.thread(tid)?.tracee.interrupt()?;
        }
        Ok(())
    }

    /// Answers the call in hand. Its signals arrive with the answer, as they do natively.
    pub async fn finish(&mut self, tid: Pid, result: i64, signals: Vec<Signal>) -> anyhow::Result<()> {
        match self.answer(tid, result, signals).await {
            // A thread that an exec has ended has no memory to look at. The new program is not at fault.
            Err(_) if self.threads.has_ended(tid) => Err(gone().into()),
            outcome => outcome,
        }
    }

    async fn answer(&mut self, tid: Pid, result: i64, signals: Vec<Signal>) -> anyhow::Result<()> {
        let (tracee, slot) = (self.thread(tid)?.tracee.clone(), self.threads.slot(tid)?);
        let PostedCall { sequence, packet, args, .. } = slot.posted.take().context("no call in hand")?;
        let _room = slot.room.take();
        self.thread(tid)?.kept_file = None;
        tracing::trace!(%tid, call = table::name(packet.nr()), result);
        let result = match self.amend_call(tid, packet.nr(), args, result).await {
            Ok(result) => result,
            Err(obstacle) => return self.redo_at_home(tid, &obstacle, signals),
        };
        let outputs = self.threads.slot(tid)?.gather(&packet, result, Some(&tracee));
        // What was gathered from a dying deputy may be incomplete, and the body must not act on it.
        tracee.live_tid()?;
        self.note_write(tid, &packet, result);
        self.count(|tally| tally.add_finished(packet.nr()));
        let mut outcome = Outcome::Done { result, outputs };
        match packet.nr() as i64 {
            libc::SYS_mmap if is_error(result) => self.note_holes(tid, pages(args[0], args[1]))?,
            _ if is_error(result) => {}
            // Unless the new handler has been spent at once.
            libc::SYS_rt_sigaction if args[1] != 0 && signals.iter().all(|it| it.info.signal() != args[0] as i32) => {
                self.program.spent_handlers.forget(args[0] as i32)
            }
            libc::SYS_munmap if let Some(reason) = self.forget_copies(&pages(args[0], args[1])) => {
                Box::pin(self.end_log_for_files(reason)).await
            }
            libc::SYS_shmdt => {
                let shared = maps::list(tid.0)?.into_iter().filter(|region| region.shared);
                outcome = Outcome::Detached(shared.map(|region| region.range).collect());
            }
            libc::SYS_mmap | libc::SYS_shmat => {
                let region = Index::open(tid.0)?.at(result as u64).context("a mapping that is not there")?;
                // The kernel may have merged a file's mapping with its neighbours.
                let is_segment = packet.nr() == libc::SYS_shmat as u64;
                let range = if is_segment { region.range.clone() } else { pages(result as u64, args[1]) };
                if let Some(reason) = self.forget_copies(&range) {
                    Box::pin(self.end_log_for_files(reason)).await;
                }
                let descriptor = (!is_segment && args[3] as i32 & libc::MAP_ANONYMOUS == 0).then_some(args[4] as i32);
                match self.outcome_of_map(tid, region, range.clone(), descriptor).await {
                    Ok(mapped) => outcome = mapped,
                    Err(obstacle) => {
                        let deputy = self.role.deputy_mut().context("no deputy")?;
                        deputy.untold = ranges::union(&deputy.untold, &[range]);
                        return self.redo_at_home(tid, &obstacle, signals);
                    }
                }
            }
            nr if roam_abi::opens::is_open(nr as u64) => {
                let task = tracee.task()?;
                self.recall_for(obstacles::descriptor(self.pid, &task, result as i32));
                self.offer_file(tid, &packet, result as i32).await;
                self.offer_deferral(&task, &packet);
            }
            nr if privileges::may_change(nr as u64, &args) => {
                self.recall_for(privileges::check(tid, self.job.spec.uid))
            }
            libc::SYS_setrlimit | libc::SYS_prlimit64 if self.threads[&tid].group == self.pid => {
                self.role.deputy_mut().context("no deputy")?.former_limits.follow(&tracee, packet.nr(), &args)?;
                self.handle_limits()?
            }
            _ => {}
        }
        self.ask_servers_of_copies().await;
        match packet.nr() as i64 {
            // A runner asks these on the way to `shmat` or an exec, which a move at every answer would never let it reach.
            libc::SYS_shmctl | libc::SYS_sigaltstack => self.send_reply(tid, sequence, outcome, signals),
            _ => self.reply(tid, sequence, outcome, signals),
        }
        Ok(())
    }

    pub fn reply(&mut self, tid: Pid, sequence: u64, outcome: Outcome, signals: Vec<Signal>) {
        self.send_reply(tid, sequence, outcome, signals);
        if !self.halting && !self.threads.has_vfork_child(self.pid) {
            self.placing.call_answered();
        }
    }

    fn send_reply(&mut self, tid: Pid, sequence: u64, outcome: Outcome, mut signals: Vec<Signal>) {
        signals.iter_mut().for_each(|signal| signal.info = self.with_time_away(signal.info));
        self.check_copies();
        self.review_deferral();
        if let Outcome::Done { outputs, .. } = &outcome {
            self.record.note_carried(outputs.size() as u64);
        }
        self.order(Order::Reply { tid, sequence, outcome, signals });
    }

    /// Withdraws the call in hand, of which nothing remains.
    fn redo_at_home(&mut self, tid: Pid, obstacle: &anyhow::Error, signals: Vec<Signal>) -> anyhow::Result<()> {
        self.recall = Some(Recall { reason: format!("{obstacle:#}"), native_call: signals.is_empty().then_some(tid) });
        Ok(self.send_signals(tid, signals)?)
    }

    pub fn handle_limits(&mut self) -> anyhow::Result<()> {
        self.close_duplicates(Affected::All);
        let limits = deputy::limits(&self.any_thread()?, self.program.wants_tiles)?;
        self.recovery.note_limits(limits);
        self.order(Order::Limits(limits));
        self.review_deferral();
        self.cpu_watch.look_again();
        Ok(())
    }

    fn recall_for(&mut self, check: anyhow::Result<()>) {
        if let Err(obstacle) = check {
            self.recall = Some(Recall { reason: obstacle.to_string(), native_call: None });
        }
    }
}
