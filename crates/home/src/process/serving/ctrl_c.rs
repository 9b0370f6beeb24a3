//! Keeps Ctrl-C from finding a body in the middle of taking a lock that is a named semaphore, as those of `multiprocessing` are.
//!
//! Python dies with a lock that it takes while a signal is pending. Natively that moment lasts microseconds. But a body waits a
//! round trip at each access to the lock, and a signal that is on its way would find it there. So the keeper waits until the
//! accesses pause, stops the body, and sends the signal if that has computed since and no access has crossed the order.
//!
//! Nothing in the job knows when a key was pressed, but the sender of a `kill` does. That signal comes with the first result that
//! could tell of anything later. Only a pool's worker is still let through a whole use of its queue, which its siblings keep changing.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use roam_abi::cpu::{PAGE, SignalInfo};
use roam_os::maps::{self, Region};
use roam_os::procfs::Fields;
use roam_os::task;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::access::KnownWords;
use roam_protocol::link::{News, Order};
use roam_stub::layout::ZONE;
use rustix::fs::{FileType, Statx};
use tokio::time::Instant;

use crate::calls::slot::{PostedCall, Progress, Slot};
use crate::process::Process;
use crate::process::stops::recipients;
use crate::record::Mail;
use crate::trace::disposition::Action;

/// The pause after which the runner is asked. It wants the body to have computed for 2 ms.
const SHORT_PAUSE: Duration = Duration::from_millis(3);
/// For a body that cannot be asked. Longer than the few calls that a pool's worker makes under its lock, on a busy host.
const LONG_PAUSE: Duration = Duration::from_millis(30);
const LONGEST_DELAY: Duration = Duration::from_millis(1000);
/// A pool's queues are older than the two descriptors that a worker has for each elder sibling.
const MOST_DESCRIPTORS: usize = 64;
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
}

struct Delayed {
    info: SignalInfo,
    deadline: Instant,
    stage: Stage,
    /// Only after a key, or in a pool: by descriptor, the bytes that its pipes held then, less those that it has read since.
    older_bytes: Option<BTreeMap<i32, u64>>,
}

impl Delayed {
    /// Whether the result of the call in hand may go before the signal. After a key or in a pool, that is any part of using a lock, and a
    /// whole message from a queue, half of which would otherwise be left to the next worker.
    fn admits(&mut self, call: &PostedCall, known: &KnownWords, result: i64) -> bool {
        let Some(older_bytes) = &mut self.older_bytes else {
            return call.packet.as_change().is_some_and(|change| known.holds(change.address, result as u64));
        };
        match call.packet.nr() as i64 {
            libc::SYS_futex | libc::SYS_process_vm_readv | libc::SYS_process_vm_writev => true,
            libc::SYS_write => result > 0,
            libc::SYS_read if result > 0 => {
                let older = older_bytes.get_mut(&(call.args[0] as i32));
                older.filter(|bytes| **bytes >= result as u64).map(|bytes| *bytes -= result as u64).is_some()
            }
            _ => call.packet.as_change().is_some(),
        }
    }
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
        self.delayed.is_some() || self.keeps_results()
    }

    pub fn keeps_results(&self) -> bool {
        self.awaited_until.is_some()
    }

    pub fn due(&self) -> Option<Instant> {
        self.next_stage().into_iter().chain(self.awaited_until).min()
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
        let is_asleep =
            slot.posted.is_some() && matches!(slot.progress(&tracee.registers()?), Progress::Interrupted(_));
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
        } else if !is_own || !self.is_ctrl_c(&info) || is_asleep || !maps::list(tid.0)?.iter().any(is_semaphore) {
            return Ok(false);
        } else if is_woken {
            // It is about to take a lock.
            self.ctrl_c.note_access();
        }
        let (deadline, stage) = (Instant::now() + LONGEST_DELAY, Stage::AwaitingPause(SHORT_PAUSE));
        let older_bytes =
            (info.code() == libc::SI_KERNEL || self.is_in_pool(tid)?).then(|| bytes_in_pipes(&tracee, self.pid));
        self.ctrl_c.delayed = Some(Box::new(Delayed { info, deadline, stage, older_bytes }));
        // It may have been held at a lock.
        if self.record.is_held_away() {
            self.end_hold();
        }
        Ok(true)
    }

    /// Whether all its shared memory is such as a pool has: semaphores or nameless files, which others in the job map too.
    fn is_in_pool(&self, tid: Pid) -> io::Result<bool> {
        let mut own = maps::list(tid.0)?;
        own.retain(|region| {
            region.shared && region.protection & libc::PROT_WRITE != 0 && !ZONE.contains(&region.range.start)
        });
        let mut others = self.job.processes.all().into_iter().filter(|other| other.pid != self.pid);
        Ok(own.iter().all(|region| is_semaphore(region) || region.name.ends_with("(deleted)"))
            && others.any(|other| {
                let theirs = maps::list(other.pid.0).unwrap_or_default();
                own.retain(|region| !theirs.iter().any(|it| it.shared && it.inode == region.inode));
                own.is_empty()
            }))
    }

    /// For a call that has this result. Returns true if that has to wait, so as to travel with the signal.
    pub fn sends_ctrl_c_first(&mut self, tid: Pid, result: i64) -> io::Result<bool> {
        let Some(delayed) = self.ctrl_c.delayed.as_mut() else { return Ok(false) };
        let Slot { posted: Some(call), known_words, .. } = self.threads.slot(tid)? else { return Ok(false) };
        if delayed.admits(call, known_words, result) {
            // It may be in the middle of a message or of taking a lock, however long its calls have taken.
            if call.packet.nr() != libc::SYS_write as u64 {
                self.ctrl_c.note_access();
            }
            return Ok(false);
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

fn bytes_in_pipes(thread: &Tracee, group: Pid) -> BTreeMap<i32, u64> {
    let Ok(task) = thread.task() else { return BTreeMap::new() };
    let is_pipe = |file: Statx| FileType::from_raw_mode(file.stx_mode.into()).is_fifo();
    let bytes = |number| rustix::io::ioctl_fionread(task::borrow_descriptor(group.0, number).ok()?).ok();
    let numbers = task.descriptors().into_iter().flatten().take(MOST_DESCRIPTORS);
    let pipes = numbers.filter(|number| task.descriptor_status(*number).is_ok_and(is_pipe));
    pipes.filter_map(|number| Some((number, bytes(number)?))).collect()
}
