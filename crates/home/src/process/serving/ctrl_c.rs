//! Keeps Ctrl-C from finding a body in the middle of taking a lock that is a named semaphore, as those of `multiprocessing` are.
//!
//! Python dies with a lock that it takes while a signal is pending. Natively that moment lasts microseconds. But a body waits a
//! round trip at each access to the lock, and a signal that is on its way would find it there. So the keeper waits until the
//! accesses pause, stops the body, and sends the signal if that has computed since and no access has crossed the order.
//!
//! The sender may go on to do something else, which must not overtake the signal. So that comes with the first result that tells the
//! thread anything new. If that finds the thread about to take a lock after all, it *yields*: it stands back for a moment, in which
//! the others can finish with the lock (journal/cause-delayed-interrupts.md).

use std::cell::LazyCell;
use std::io;
use std::time::Duration;

use roam_abi::cpu::{PAGE, SignalInfo};
use roam_os::maps::{self, Region};
use roam_os::procfs::Fields;
use roam_protocol::access::{KnownWords, TAKE_CALL, semaphore};
use roam_protocol::link::{Call, News, Order, Request};
use roam_protocol::marshal::Packet;
use roam_protocol::{Epoch, Pid};
use tokio::time::Instant;

use crate::calls::slot::{PostedCall, Progress, Slot};
use crate::process::Process;
use crate::process::stops::recipients;
use crate::record::Mail;
use crate::trace::disposition::{Action, Disposition};

/// The pause after which the runner is asked. It wants the body to have computed for 2 ms.
const SHORT_PAUSE: Duration = Duration::from_millis(3);
/// For a body that cannot be asked. Longer than the few calls that a pool's worker makes under its lock, on a busy host.
const LONG_PAUSE: Duration = Duration::from_millis(30);
const LONGEST_DELAY: Duration = Duration::from_millis(1000);
/// How the files of `sem_open` begin. musl makes one under the second name, which its mapping keeps.
const SEMAPHORE_NAMES: [&str; 2] = ["sem.", "tmp-"];

#[derive(Default)]
pub struct CtrlC {
    last_access: Option<Instant>,
    delayed: Option<Box<Delayed>>,
    /// It has been sent, and no thread has stopped for it yet.
    is_on_its_way: bool,
    /// No call is answered before that stop, or this time.
    awaited_until: Option<Instant>,
    yielding: Option<Box<Yielding>>,
}

struct Delayed {
    info: SignalInfo,
    deadline: Instant,
    stage: Stage,
}

/// Of the first thread, in which Python acts on signals.
struct Yielding {
    until: Instant,
    /// It counts as being on its way, so a signal or a move withdraws it.
    call: Option<(Epoch, Call)>,
}

/// Whether this result may go before the signal.
fn may_overtake(packet: &Packet, known: &KnownWords, result: i64) -> bool {
    if let Some(address) = packet.as_take() {
        known.value(address) == Some(result as u32) && (result > 0 || packet.nr() == TAKE_CALL)
    } else if let Some(address) = packet.as_post() {
        // No post tells anything. But one that gives a lock back is a good moment.
        known.value(address) != Some(0)
    } else {
        packet.as_change().is_some_and(|change| known.get(change.address) == Some(result as u64))
    }
}

/// Whether it is the call in which glibc waits for a semaphore.
fn is_sleep(nr: u64, args: &[u64; 6]) -> bool {
    nr == libc::SYS_futex as u64 && args[1] as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT_BITSET
}

/// Whether it is a step of taking a semaphore.
fn is_locking(packet: &Packet) -> bool {
    is_sleep(packet.nr(), packet.args())
        || packet.as_take().is_some()
        || packet.as_change().is_some_and(|change| change.add == semaphore::WAITER)
}

/// Whether it is such a step, and the signal would come with its success.
fn is_locking_blindly(packet: &Packet, known: &KnownWords) -> bool {
    is_locking(packet) && (packet.nr() != TAKE_CALL || known.value(packet.args()[0]).unwrap_or(0) == 0)
}

#[derive(Clone, Copy)]
enum Stage {
    AwaitingPause(Duration),
    Stopping {
        /// Until the runner has answered this, an access may be on its way.
        ping: Option<u64>,
    },
    /// The body stays stopped until the deputy has taken the signal.
    Sent {
        until: Instant,
        is_crossed: bool,
    },
}

impl CtrlC {
    pub fn note_access(&mut self) {
        let now = *self.last_access.insert(Instant::now());
        for delayed in self.delayed.iter_mut().filter(|delayed| now < delayed.deadline) {
            match &mut delayed.stage {
                Stage::Sent { is_crossed, .. } => *is_crossed = true,
                stage => *stage = Stage::AwaitingPause(SHORT_PAUSE),
            }
        }
    }

    /// A process that has taken its work at home makes its first access away when that is done.
    pub fn expect_accesses(&mut self) {
        self.last_access.get_or_insert_with(Instant::now);
    }

    pub fn note_pong(&mut self, id: u64, is_near_access: bool) {
        if let Some(Stage::Stopping { ping }) = self.delayed.as_mut().map(|delayed| &mut delayed.stage)
            && ping.take_if(|ping| *ping == id).is_some()
            && is_near_access
        {
            self.note_access();
        }
    }

    /// For a SIGINT that has yet to be delivered. Only if that is cancelled may another be sent, or there would be two.
    fn take_back(&mut self) -> bool {
        let crossed = self.delayed.as_mut().filter(|it| matches!(it.stage, Stage::Sent { is_crossed: true, .. }));
        crossed.map(|delayed| delayed.stage = Stage::AwaitingPause(SHORT_PAUSE)).is_some()
    }

    pub fn stops_body(&self) -> bool {
        self.delayed.as_ref().is_some_and(|delayed| !matches!(delayed.stage, Stage::AwaitingPause(_)))
    }

    pub fn is_delayed(&self) -> bool {
        self.delayed.is_some() || self.keeps_results() || self.yielding.is_some()
    }

    pub fn keeps_results(&self) -> bool {
        self.awaited_until.is_some()
    }

    pub fn due(&self) -> Option<Instant> {
        [self.next_stage(), self.awaited_until, self.yielding.as_ref().map(|it| it.until)].into_iter().flatten().min()
    }

    fn begin_yielding(&mut self) {
        self.yielding.get_or_insert_with(|| Box::new(Yielding { until: Instant::now() + LONGEST_DELAY, call: None }));
    }

    fn next_stage(&self) -> Option<Instant> {
        let delayed = self.delayed.as_ref()?;
        Some(match delayed.stage {
            Stage::AwaitingPause(pause) => delayed.deadline.min(self.last_access? + pause),
            Stage::Stopping { ping: Some(_) } => delayed.deadline,
            Stage::Stopping { ping: None } => self.last_access?,
            Stage::Sent { until, .. } if self.is_on_its_way => until.max(delayed.deadline),
            Stage::Sent { until, .. } => until,
        })
    }
}

impl Process {
    /// Whether this is a SIGINT from a terminal, or from a process outside the job.
    pub fn is_ctrl_c(&self, info: &SignalInfo) -> bool {
        let is_sent = matches!(info.code(), libc::SI_USER | libc::SI_KERNEL) && info.errno() == 0;
        info.signal() == libc::SIGINT && is_sent && self.job.record(Pid(info.sender())).is_none()
    }

    /// For a deputy thread that has stopped for a signal. Returns true if that is to come later.
    pub fn delay_ctrl_c(&mut self, tid: Pid, signal: i32, action: Action) -> io::Result<bool> {
        if signal == libc::SIGINT {
            (self.ctrl_c.is_on_its_way, self.ctrl_c.awaited_until) = (false, None);
        } else if action == Action::Handle && self.ctrl_c.delayed.is_some() {
            let code = self.thread(tid)?.tracee.signal_info()?.code();
            if matches!(code, libc::SI_USER | libc::SI_QUEUE | libc::SI_TKILL) {
                self.end_ctrl_c_delay()?;
            }
        }
        if signal != libc::SIGINT || action != Action::Handle || self.ctrl_c.last_access.is_none() {
            return Ok(false);
        }
        let thread = self.threads.at(tid)?;
        let (tracee, is_own) = (thread.tracee.clone(), thread.group == self.pid);
        let info = tracee.signal_info()?;
        let slot = self.threads.slot(tid)?;
        let progress = slot.progress(&tracee.registers()?);
        let is_asleep = slot.posted.is_some() && matches!(progress, Progress::Interrupted(_));
        let is_woken = !is_asleep && slot.posted.as_ref().is_some_and(|it| it.packet.nr() == libc::SYS_futex as u64);
        if self.ctrl_c.delayed.is_some() {
            // An access may have crossed the signal that was sent again.
            if is_woken || self.record.inbox.borrow().iter().any(|mail| matches!(mail, Mail::News(_, News::Call(_)))) {
                self.ctrl_c.note_access();
            }
            // A further SIGINT does not wait, since it would merge with the first.
            let is_exit = |call: &PostedCall| call.packet.nr() == libc::SYS_exit_group as u64;
            let is_leaving = self.threads.slots().any(|slot| slot.posted.as_ref().is_some_and(is_exit));
            return Ok(!is_leaving && self.ctrl_c.take_back());
        } else if !is_own || !self.is_ctrl_c(&info) || is_asleep || !self.review_known_values(tid, &info)? {
            return Ok(false);
        }
        if let Slot { posted: Some(PostedCall { packet, .. }), known_words, .. } = self.threads.slot(tid)? {
            match (progress, packet.as_take()) {
                // The thread itself took it before the signal could stop that.
                (Progress::Done(word @ 1..), Some(address)) => known_words.set(address, word as u64),
                _ if tid == self.pid && is_locking_blindly(packet, known_words) => {
                    self.ctrl_c.begin_yielding();
                    return Ok(false);
                }
                _ => {}
            }
        }
        if is_woken {
            // It is about to take a lock.
            self.ctrl_c.note_access();
        }
        let (deadline, stage) = (Instant::now() + LONGEST_DELAY, Stage::AwaitingPause(SHORT_PAUSE));
        self.ctrl_c.delayed = Some(Box::new(Delayed { info, deadline, stage }));
        // It may have been held at a lock.
        if self.record.is_held_away() {
            self.end_hold();
        }
        Ok(true)
    }

    /// Has its threads forget the values of semaphores that others have changed since, or that the signal's sender may have held as
    /// it sent that. Returns false if it has no semaphore.
    fn review_known_values(&mut self, tid: Pid, info: &SignalInfo) -> io::Result<bool> {
        let tracee = self.thread(tid)?.tracee.clone();
        let semaphores: Vec<_> = maps::list(tid.0)?.into_iter().filter(is_semaphore).collect();
        let senders = LazyCell::new(|| maps::list(info.sender()).unwrap_or_default());
        // One that has ended, or cannot be looked at, shows no mappings.
        let may_be_senders = |semaphore: &Region| {
            info.code() == libc::SI_USER && (senders.is_empty() || senders.iter().any(|it| it.inode == semaphore.inode))
        };
        for slot in self.threads.slots() {
            let in_hand = slot.posted.as_ref().and_then(|call| call.packet.as_take().or(call.packet.as_post()));
            slot.known_words.retain(|address, word| {
                let Some(semaphore) = semaphores.iter().find(|it| it.range.start == address) else { return true };
                let is_unchanged = || tracee.read_words(address).is_ok_and(|[now]| now as u32 == word as u32);
                (in_hand == Some(address) || is_unchanged()) && (word as u32 == 0 || !may_be_senders(semaphore))
            });
        }
        Ok(!semaphores.is_empty())
    }

    /// Gives the call back, unless it is to be made later.
    pub fn yield_to_ctrl_c(&mut self, call: Call) -> io::Result<Option<Call>> {
        let (Request::Packet(packet), Ok(slot)) = (&call.request, self.threads.slot(call.tid)) else {
            return Ok(Some(call));
        };
        if call.tid != self.pid || !is_locking(packet) || slot.saved_call.is_some() {
            return Ok(Some(call));
        } else if self.ctrl_c.delayed.is_some() && is_locking_blindly(packet, &slot.known_words) {
            self.ctrl_c.begin_yielding();
            self.end_ctrl_c_delay()?;
        }
        let (Some(yielding), Some(body)) = (&mut self.ctrl_c.yielding, self.record.live()) else {
            return Ok(Some(call));
        };
        yielding.call = Some((body.epoch, call));
        Ok(None)
    }

    /// For a native thread that has stopped for a SIGINT. Beside guests it often waits for the lock, and may just have been woken for that.
    pub async fn yield_at_home(&mut self, tid: Pid) -> io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        let is_woken = registers.result() == 0 && is_sleep(registers.orig_rax, &registers.args());
        let is_awaited = |region: &Region| region.range.start == registers.rdi && is_semaphore(region);
        if is_woken
            && self.threads.len() == 1
            && self.job.has_spread.get()
            && self.is_ctrl_c(&tracee.signal_info()?)
            && Disposition::of(&tracee, libc::SIGINT)?.action == Action::Handle
            && maps::list(tid.0)?.iter().any(is_awaited)
        {
            let until = Instant::now() + LONGEST_DELAY;
            while Instant::now() < until && !tracee.is_dying() && tracee.pending_signals()? & !tracee.mask()? == 0 {
                tokio::time::sleep(LONG_PAUSE).await;
            }
        }
        Ok(())
    }

    /// For a call that has this result. Returns true if that has to wait, so as to travel with the signal.
    pub fn sends_ctrl_c_first(&mut self, tid: Pid, result: i64) -> io::Result<bool> {
        let Slot { posted: Some(call), known_words, .. } = self.threads.slot(tid)? else { return Ok(false) };
        if self.ctrl_c.delayed.is_none() {
            return Ok(false);
        } else if may_overtake(&call.packet, known_words, result) {
            // It may be in the middle of taking a lock, however long its calls have taken.
            self.ctrl_c.note_access();
            return Ok(false);
        } else if tid == self.pid && is_locking(&call.packet) {
            self.ctrl_c.begin_yielding();
        }
        self.end_ctrl_c_delay()?;
        let is_awaited = self.ctrl_c.is_on_its_way && recipients::can_take(&self.threads[&tid].tracee, libc::SIGINT);
        self.ctrl_c.awaited_until = is_awaited.then(|| Instant::now() + LONGEST_DELAY);
        Ok(is_awaited)
    }

    fn end_ctrl_c_delay(&mut self) -> io::Result<()> {
        self.send_delayed_ctrl_c()?;
        self.ctrl_c.delayed = None;
        self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))
    }

    pub fn go_on_with_ctrl_c(&mut self) -> io::Result<()> {
        self.ctrl_c.awaited_until.take_if(|until| *until <= Instant::now());
        if let Some((epoch, call)) =
            self.ctrl_c.yielding.take_if(|it| it.until <= Instant::now()).and_then(|it| it.call)
        {
            self.record.inbox.borrow_mut().push_front(Mail::News(epoch, News::Call(call)));
        }
        let (Some(due), now) = (self.ctrl_c.next_stage(), Instant::now()) else { return Ok(()) };
        // One that sleeps in a call must be interrupted there. At home its calls are not seen, and it could fork.
        let can_stop = self.record.is_away() && self.threads.slots().all(|slot| slot.posted.is_none());
        let is_busy = due <= now && self.record.is_away() && self.has_call_under_way();
        let mut ping = None;
        if let Some(delayed) = self.ctrl_c.delayed.as_mut().filter(|_| due <= now || !self.record.is_away()) {
            match delayed.stage {
                Stage::AwaitingPause(_) if can_stop && now < delayed.deadline => {
                    ping = Some(self.job.next_number());
                    delayed.stage = Stage::Stopping { ping }
                }
                Stage::Sent { .. } => self.ctrl_c.delayed = None,
                _ if is_busy && now < delayed.deadline => self.ctrl_c.note_access(),
                Stage::AwaitingPause(SHORT_PAUSE) if self.record.is_away() => {
                    delayed.stage = Stage::AwaitingPause(LONG_PAUSE)
                }
                _ => self.send_delayed_ctrl_c()?,
            }
        }
        self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?;
        ping.into_iter().for_each(|id| self.order(Order::Ping(id)));
        Ok(())
    }

    /// Whether a call is in hand that does not sleep. On a busy home even an access takes longer than the pause.
    fn has_call_under_way(&self) -> bool {
        let sleeps =
            |tid: &Pid| Fields::of(tid.0, "status").is_ok_and(|status| status.all("State").next() == Some("S"));
        self.threads.iter().any(|(tid, thread)| {
            // In this order, since a deputy thread also sleeps when it has finished.
            thread.slot.as_ref().is_some_and(|slot| slot.posted.is_some() && (!sleeps(tid) || slot.result().is_some()))
        })
    }

    pub fn send_delayed_ctrl_c(&mut self) -> io::Result<()> {
        let delayed = self.ctrl_c.delayed.as_mut().filter(|delayed| !matches!(delayed.stage, Stage::Sent { .. }));
        let Some(delayed) = delayed else { return Ok(()) };
        delayed.stage = Stage::Sent { until: Instant::now() + SHORT_PAUSE, is_crossed: false };
        let info = recipients::marked(delayed.info);
        self.ctrl_c.is_on_its_way = true;
        self.any_thread()?.queue_signal(self.pid.0, &info, false)
    }
}

fn is_semaphore(region: &Region) -> bool {
    let name = region.name.rsplit('/').next().unwrap_or_default();
    region.shared
        && region.range.end - region.range.start == PAGE
        && SEMAPHORE_NAMES.iter().any(|start| name.starts_with(start))
}
