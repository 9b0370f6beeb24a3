//! Letting a call that a signal has withdrawn go before further signals.
//!
//! A call that takes longer to reach home than the period of a timer would be withdrawn for ever. So when a handler returns to
//! such a call, the deputy thread stays parked until the call has come and has begun. To the program, the signals of that time came a
//! moment into the call. One that ends or stops the process does not wait.
//!
//! A thread whose signals are faster than its link would run nothing but handlers, so its process comes home. If it does not fit
//! there, the same wait follows its handlers instead, until its next call or for one poll. Its signals merge at home meanwhile.

use std::io;
use std::time::Duration;

use roam_abi::cpu::{signal_bit, words_of};
use roam_os::procfs::Fields;
use roam_protocol::Pid;
use roam_protocol::link::Outcome;
use roam_protocol::marshal::Packet;
use tokio::time::Instant;

use super::late_handlers::FIRST_PAUSE;
use crate::calls::slot::Repeat;
use crate::calls::turn::Turn;
use crate::process::Process;
use crate::process::moving::Recall;
use crate::trace::discard::discard;
use crate::trace::disposition::Action;

/// Nothing tells the tracer of a signal for a parked thread, so it looks this often.
const SIGNAL_POLL: Duration = Duration::from_millis(20);
/// Reports and calls come in order. So a body that has reported for this long without the call has had it answered by its stub.
const PATIENCE_NS: u64 = 5_000_000_000;
/// After this many deliveries in a row that let the program get nowhere, its signals are faster than its link.
const STORM: u32 = 500;

impl Process {
    /// Signals are about to go to the body. `is_stuck`: it has got no further since the last.
    pub(super) fn note_delivery(&mut self, tid: Pid, is_stuck: bool) -> io::Result<()> {
        let slot = self.threads.slot(tid)?;
        slot.stuck = if is_stuck { slot.stuck + 1 } else { 0 };
        if slot.stuck == STORM && self.placing.could_fit_home(0) {
            let reason = "it gets signals faster than its link carries them".to_owned();
            self.recall = Some(Recall { reason, native_call: None });
        } else if slot.stuck == STORM || slot.is_paced {
            slot.is_paced = true;
            slot.owe_repeat();
        }
        Ok(())
    }

    /// Signals have gone to the body.
    pub(super) fn await_sign_of_life(&mut self, tid: Pid, signals: u64) -> io::Result<()> {
        let (tracee, slot) = (self.thread(tid)?.tracee.clone(), self.threads.slot(tid)?);
        if signals & !tracee.mask()? != 0 {
            slot.unheard = Some(Turn::default());
            slot.repeat = Repeat::Awaited { until_ns: 0, next_look: Instant::now() + FIRST_PAUSE };
        }
        Ok(())
    }

    /// The parked thread has asked for its old mask back. Returns true if that is answered, and it now awaits its call.
    pub async fn await_repeat(
        &mut self,
        tid: Pid,
        sequence: u64,
        packet: &Packet,
        is_call_next: bool,
    ) -> anyhow::Result<bool> {
        let (tracee, slot) = (self.thread(tid)?.tracee.clone(), self.threads.slot(tid)?);
        let (Some(mask), Some(body)) = (words_of(packet.inputs()).next(), self.record.live()) else { return Ok(false) };
        let status = Fields::of(tid.0, "status")?;
        match slot.repeat {
            _ if has_urgent_signal(&status, mask) => return Ok(false),
            Repeat::None | Repeat::Awaited { .. } if !slot.is_paced => return Ok(false),
            // The handler may have raised it, and natively it would come first.
            Repeat::Owed { overtakings: left @ 1.. } if pending(&status) & !mask != 0 => {
                slot.repeat = Repeat::Owed { overtakings: left - 1 };
                return Ok(false);
            }
            _ => {}
        }
        slot.unheard = None;
        let added = tracee.added_signals();
        tracee.set_mask(mask)?;
        discard(&tracee, added ^ tracee.added_signals()).await?;
        let until_ns = if is_call_next { body.report.get().at_ns.saturating_add(PATIENCE_NS) } else { 0 };
        slot.repeat = Repeat::Awaited { until_ns, next_look: Instant::now() + SIGNAL_POLL };
        self.reply(tid, sequence, Outcome::Done { result: 0, outputs: Default::default() }, Vec::new());
        Ok(true)
    }

    pub fn next_repeat_look(&self) -> Option<(Instant, Pid)> {
        let looks = self.threads.iter().filter_map(|(tid, thread)| match thread.slot.as_ref()?.repeat {
            Repeat::Awaited { next_look, .. } => Some((next_look, *tid)),
            _ => None,
        });
        looks.min()
    }

    /// Lets the thread take its signals if one cannot wait, or if the call is not coming.
    pub async fn look_at_repeat(&mut self, tid: Pid) -> anyhow::Result<()> {
        let slot = self.threads.slot(tid)?;
        let Repeat::Awaited { until_ns, next_look } = &mut slot.repeat else { return Ok(()) };
        *next_look = Instant::now() + SIGNAL_POLL;
        let body = self.record.live().filter(|_| !self.record.is_recovering());
        let is_coming = body.is_some_and(|body| slot.waiting.is_some() || body.report.get().at_ns < *until_ns);
        let may_wait = |status: Fields| !has_urgent_signal(&status, status.number("SigBlk", 16));
        let is_unheard = slot.unheard.is_some();
        if (is_coming || is_unheard) && Fields::of(tid.0, "status").is_ok_and(may_wait) {
            is_unheard.then(|| self.ask_for_progress(tid));
            return Ok(());
        }
        slot.stop_awaiting_repeat();
        if self.thread(tid)?.is_parked() { self.release(tid).await } else { Ok(()) }
    }
}

fn pending(status: &Fields) -> u64 {
    status.number("SigPnd", 16) | status.number("ShdPnd", 16)
}

fn has_urgent_signal(status: &Fields, mask: u64) -> bool {
    let due = pending(status) & !mask;
    let mut signals = (1..=64).filter(|signal| due & signal_bit(*signal) != 0);
    signals.any(|signal| !matches!(Action::of(status, signal), Action::Handle | Action::Ignore))
}
