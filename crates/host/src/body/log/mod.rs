//! A body's log for replay (`roam_protocol::replay`): writing it, and giving the body its inputs from it in a replay.
//!
//! Every value that the host itself gives a program passes through `Body::given`. So a replay takes the same paths through
//! the runner as the first run did.

mod computing;
mod key;
mod polling;
mod replay;
mod rest;
mod tape;
mod wakes;

use std::fmt::Display;

use anyhow::{bail, ensure};
use roam_faults::Bug;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::link::{Order, Request, ToHome};
use roam_protocol::replay::{Digest, Entry, Value};
use roam_protocol::usage::Usage;
use rustix::rand::{GetRandomFlags, getrandom};

pub(super) use self::computing::Kept;
use self::key::key_of;
pub(super) use self::polling::PollingSites;
pub(super) use self::replay::Replay;
use self::tape::Tape;
use super::Body;

const MOST_RANDOM_BYTES: u64 = 1 << 20;
/// Mapping a tape takes about as long as this many readings from the runner.
const READINGS_BEFORE_TAPE: u64 = 16;

pub(super) enum Log {
    None,
    Kept(Kept),
    Replayed(Box<Replay>),
}

impl Log {
    pub fn is_on(&self) -> bool {
        !matches!(self, Self::None)
    }

    pub fn is_replayed(&self) -> bool {
        matches!(self, Self::Replayed(_))
    }

    /// In a replay, the call that is being matched.
    pub fn next_call(&self) -> Option<Digest> {
        if let Self::Replayed(replay) = self { replay.next_call() } else { None }
    }

    pub fn keeps_parked(&self, tid: Pid) -> bool {
        matches!(self, Self::Replayed(replay) if replay.keeps_parked(tid))
    }

    /// The host lacks something that another may have. If a replay fails after that, it has not shown itself to differ.
    pub fn note_trouble(&mut self, trouble: impl Display) {
        if let Self::Replayed(replay) = self {
            replay.trouble.get_or_insert_with(|| format!("{trouble:#}"));
        }
    }

    pub fn is_due_home(&mut self) -> bool {
        if let Self::Kept(kept) = self { kept.is_due_home() } else { false }
    }

    pub fn add(&mut self, entry: impl FnOnce() -> Entry) {
        if let Self::Kept(kept) = self {
            kept.add(&entry());
        }
    }

    /// Losses get rarer as the log grows, or the replays would never end.
    pub fn strike_at_random(&self, calls: u64) -> anyhow::Result<()> {
        ensure!(!(self.is_on() && Bug::FrequentLosses.strikes(calls + 12)), "a planted loss");
        Ok(())
    }

    pub fn add_call(&mut self, tid: Pid, request: &Request, digest: Option<Digest>) {
        self.add(|| Entry::Call { tid, digest: digest.unwrap_or_else(|| Digest::of_request(request)) });
        if let (Self::Kept(Kept { tape: Some(tape), .. }), Request::Clone { .. }) = (self, request) {
            tape.stop();
        }
    }

    /// Whether a load from this semaphore is to be answered without a trip: if that `is_known`, or in a replay if it was.
    pub fn spares_load(&mut self, tid: Pid, address: u64, is_known: bool) -> bool {
        if let Self::Replayed(replay) = self {
            return replay.take_spared_load(tid, address);
        } else if is_known {
            self.add(|| Entry::Input { tid, key: 0, value: Value::SparedLoad(address) });
        }
        is_known
    }

    /// For a call that the runner has answered from what it knows of home's files.
    pub fn add_answer(&mut self, tid: Pid, notice: &Notice, value: impl FnOnce() -> Value) {
        if let Self::Kept(kept) = self
            && roam_abi::table::exact::jumps(notice.nr, &notice.args)
        {
            kept.note_jump(notice.args[0] as i32);
        }
        self.add(|| Entry::Input { tid, key: key_of(notice), value: value() });
    }
}

impl Body {
    /// Sends home what has been logged, with these positions of cached files. Returns them if no log is kept.
    pub(super) fn send_log(&mut self, positions: Vec<(i32, u64)>) -> Option<Vec<(i32, u64)>> {
        let Log::Kept(kept) = &mut self.log else { return Some(positions) };
        let entries = kept.take_unsent();
        if !entries.bytes.is_empty() || !positions.is_empty() {
            self.session.count_call(entries.bytes.len() as u64);
            self.session.outbox.send(ToHome::Log { epoch: self.handle.epoch, entries, positions });
        }
        None
    }

    /// To be called before a logged order is obeyed.
    pub(super) async fn mark(&mut self, order: &Order) -> anyhow::Result<()> {
        self.note_rest(None);
        // Or the readings that it takes until it is stopped would come after the order.
        if matches!(self.log, Log::Kept(Kept { tape: Some(_), .. }))
            && matches!(order, Order::Signals { .. } | Order::Freeze { .. })
            && self.threads.len() == 1
        {
            self.park_all().await?;
        }
        self.log.add(|| Entry::Mark);
        Ok(())
    }

    /// For a thread that is being told the time. It may be left parked.
    pub(super) async fn offer_tape(&mut self, tid: Pid) -> anyhow::Result<()> {
        let is_free = self.threads.len() == 1 && self.departure.is_none() && self.page_file.is_none();
        let (tracee, is_limited) = (self.tracee(tid)?, self.allocations.is_limited());
        let (Log::Kept(kept), true) = (&mut self.log, is_free) else { return Ok(()) };
        kept.readings += 1;
        kept.tape.iter_mut().for_each(Tape::give_room);
        if kept.readings == READINGS_BEFORE_TAPE && !is_limited {
            self.park(tid).await?;
            if let Log::Kept(kept) = &mut self.log {
                kept.tape = Tape::map(&tracee, tid, self.session.clone()).await.ok();
            }
        }
        Ok(())
    }

    /// What the thread is to be given: `fresh`, or in a replay what it was given before.
    pub(super) fn given(&mut self, tid: Pid, key: impl FnOnce() -> u32, fresh: Value) -> anyhow::Result<Value> {
        match &mut self.log {
            Log::None => Ok(fresh),
            Log::Replayed(replay) => replay.take_input(tid, key()),
            Log::Kept(kept) => {
                let entry = Entry::Input { tid, key: key(), value: fresh };
                kept.add(&entry);
                let Entry::Input { value, .. } = entry else { unreachable!() };
                Ok(value)
            }
        }
    }

    pub(super) fn given_time(&mut self, tid: Pid, notice: &Notice, clock: i32) -> anyhow::Result<Option<u64>> {
        let Some(fresh) = self.session.clock.read_ns(clock) else { return Ok(None) };
        let Value::Nanoseconds(ns) = self.given(tid, || key_of(notice), Value::Nanoseconds(fresh))? else {
            bail!(replay::DIFFERS)
        };
        Ok(Some(ns))
    }

    /// `fresh` is of thread `of`, or else of the whole process. A replay may use less than the first run did, and the
    /// difference is then made up, so that no later reading is lower.
    pub(super) fn given_usage(
        &mut self,
        tid: Pid,
        notice: &Notice,
        of: Option<Pid>,
        fresh: Usage,
    ) -> anyhow::Result<Usage> {
        if !self.log.is_on() {
            return Ok(fresh);
        }
        let Value::Usage(usage) = self.given(tid, || key_of(notice), Value::Usage(fresh.into()))? else {
            bail!(replay::DIFFERS)
        };
        if *usage != fresh {
            let mut missing = *usage - fresh;
            missing.cpu_ns = missing.cpu_ns.max(missing.user_ns + missing.system_ns);
            missing.user_ns = missing.cpu_ns - missing.system_ns;
            self.meter(|meter| meter.tally().add_before(missing));
            if let Some(thread) = of {
                self.thread(thread)?.tally().add_before(missing);
            }
        }
        Ok(*usage)
    }

    /// For the instruction at `site`. `None` if the thread has to wait for its turn in a replay.
    pub(super) fn given_cycles(&mut self, tid: Pid, site: u64) -> anyhow::Result<Option<u64>> {
        let tracee = self.tracee(tid)?;
        if !self.log.is_on() || self.polling_sites.contains(&tracee, &self.regions, site) {
            return Ok(Some(self.session.clock.read_cycles()));
        }
        if let Log::Replayed(replay) = &mut self.log
            && replay.must_wait_for_cycles(tid)
        {
            return Ok(None);
        }
        let fresh = Value::Cycles(self.session.clock.read_cycles());
        let Value::Cycles(cycles) = self.given(tid, || 0, fresh)? else { bail!(replay::DIFFERS) };
        Ok(Some(cycles))
    }

    /// `getrandom`, which a body without a log makes natively.
    pub(super) async fn on_random(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<()> {
        let [address, len, flags, ..] = notice.args;
        let mut bytes = vec![0; len.min(MOST_RANDOM_BYTES) as usize];
        let filled = getrandom(&mut bytes[..], GetRandomFlags::from_bits_retain(flags as u32));
        if filled != Ok(len as usize) || self.tracee(tid)?.write(address, &bytes).is_err() {
            return self.refuse(tid, notice.nr, "cannot be logged for a replay");
        }
        let fresh = Value::Filled { result: len as i64, bytes: bytes.into() };
        match self.given(tid, || key_of(&notice), fresh)? {
            Value::Filled { bytes, .. } if bytes.len() as u64 == len => self.tracee(tid)?.write(address, &bytes)?,
            _ => bail!(replay::DIFFERS),
        }
        self.answer_here(tid, len as i64).await
    }
}
