//! Futex waits, whose deadlines are in home's time but which have to sleep in the host's kernel.
//!
//! The thread makes the call from the stub instead, with a timeout of the runner's. It only ever wakes early, and then
//! waits again. That would fail if its word had changed without a wake-up, so a long wait has no timeout, and the runner ends it.
//!
//! No wait times out while home is late, since an alarm that was due earlier may be on its way.

use std::collections::HashSet;
use std::io;

use libc::{
    FUTEX_CLOCK_REALTIME, FUTEX_CMD_MASK, FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_WAIT, FUTEX_WAIT_BITSET,
    FUTEX_WAIT_REQUEUE_PI,
};
use roam_abi::cpu::Registers;
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::clock::host_span_ns;
use roam_protocol::image::Wait;
use roam_protocol::replay::Digest;
use roam_stub::code;
use roam_stub::layout::TIMEOUTS;

use crate::body::Body;
use crate::body::thread::{State, Thread, Unfinished};
use crate::session::Clock;

const NS_PER_S: u64 = 1_000_000_000;
/// A wait for the wall clock looks up this often, in case home's has been set forward.
const WALL_WATCH_NS: u64 = NS_PER_S;
/// A timeout that is no longer than this never ends early: see `host_span_ns`.
const SHORT_NS: u64 = NS_PER_S;
/// Keeps the runner from spinning while home's clock stands still just before a deadline.
const LEAST_LOOK_NS: u64 = 100_000;
/// How often a wait that is over looks whether home is heard again.
const HOME_WATCH_NS: u64 = NS_PER_S / 20;
const TIMEOUT: usize = 3;

/// A thread that is waiting from the stub.
pub struct Waiting {
    /// Its own registers, wound back to before the call.
    registers: Registers,
    wait: Wait,
    /// A clock of home's, and the reading at which the wait ends.
    deadline: Option<(i32, u64)>,
    /// Set for a long wait: when the runner next looks at that clock.
    look_ns: Option<u64>,
    /// Its deadline has passed while home was late, so a signal still ends it.
    is_put_off: bool,
    /// The address of the timeout that the host's kernel is given.
    host_timeout: u64,
    /// Stands for its timeout in the log.
    pub key: Option<u32>,
}

pub fn command(args: &[u64; 6]) -> i32 {
    args[1] as i32 & FUTEX_CMD_MASK
}

pub fn is_wait(nr: u64, args: &[u64; 6]) -> bool {
    nr == libc::SYS_futex as u64
        && matches!(
            command(args),
            FUTEX_WAIT | FUTEX_WAIT_BITSET | FUTEX_WAIT_REQUEUE_PI | FUTEX_LOCK_PI | FUTEX_LOCK_PI2
        )
}

/// Whether a wait that a handler interrupts is made anew afterwards, rather than failing with EINTR.
pub fn restarts(args: &[u64; 6], handler_restarts: bool) -> bool {
    !matches!(command(args), FUTEX_WAIT | FUTEX_WAIT_BITSET) || handler_restarts && args[TIMEOUT] == 0
}

impl Waiting {
    /// The thread's own registers again, from wherever in the stub it has stopped.
    pub fn conclude(self, stopped: &Registers, clock: &Clock, unfinished: &mut Option<Unfinished>) -> Registers {
        let result = match stopped.rip {
            rip if rip == code::call() => EINTR,
            rip if rip == code::called() => stopped.result(),
            _ => stopped.r12 as i64,
        };
        let is_early = || {
            self.deadline.is_some_and(|(id, deadline_ns)| {
                clock.read_ns(id) < Some(deadline_ns) || self.is_put_off || awaits_home(clock, &self.registers.args())
            })
        };
        if self.look_ns.is_some() && is_restart(result) && !is_early() {
            return self.registers.after_call(-i64::from(libc::ETIMEDOUT));
        } else if result == EINTR || is_restart(result) || result == -i64::from(libc::ETIMEDOUT) && is_early() {
            *unfinished = Some(Unfinished::Wait(self.wait));
            return self.registers;
        }
        self.registers.after_call(result)
    }
}

impl Body {
    pub async fn on_futex(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let takes = self.takes_after(tid, &args);
        if self.forward_futex(tid, args)? {
            return if takes { self.prepare_to_take(tid, args[0]).await } else { Ok(()) };
        } else if !is_wait(libc::SYS_futex as u64, &args) || args[TIMEOUT] == 0 {
            return self.allow(tid);
        }
        self.park(tid).await?;
        self.thread(tid)?.unfinished = Some(Unfinished::Wait(Wait::default()));
        self.release(tid).await
    }

    /// Points a parked thread at the stub. Returns `None` if the call has gone home instead.
    pub fn enter_wait(&mut self, tid: Pid, mut wait: Wait) -> anyhow::Result<Option<Waiting>> {
        let tracee = self.tracee(tid)?;
        let registers = tracee.registers()?;
        let mut args = registers.args();
        // A call that was stopped before its notice was taken looks like an interrupted wait, but nobody has seen it yet.
        if self.forward_futex(tid, args)? {
            return Ok(None);
        }
        let clock = &self.session.clock;
        let is_valid = |[seconds, ns]: &[u64; 2]| (*seconds as i64) >= 0 && *ns < NS_PER_S;
        // The kernel is left to refuse a timeout that is not valid.
        let timeout = (args[TIMEOUT] != 0).then(|| tracee.read_words(args[TIMEOUT]).ok().filter(is_valid)).flatten();
        let key = timeout.filter(|_| self.log.is_on()).map(|timeout| Digest::of(&(args[1] as u32, timeout)).key());
        // A replay's clocks are in the past, so only its log can say whether the wait timed out.
        if key.is_some() && self.log.is_replayed() {
            args[TIMEOUT] = 0;
        }
        let deadline = timeout.filter(|_| args[TIMEOUT] != 0).map(|[seconds, ns]| {
            let given_ns = seconds.saturating_mul(NS_PER_S).saturating_add(ns);
            match command(&args) {
                FUTEX_WAIT => {
                    let from_now = || clock.read_ns(libc::CLOCK_MONOTONIC).unwrap_or(0).saturating_add(given_ns);
                    (libc::CLOCK_MONOTONIC, *wait.deadline_ns.get_or_insert_with(from_now))
                }
                command if command == FUTEX_LOCK_PI || args[1] as i32 & FUTEX_CLOCK_REALTIME != 0 => {
                    (libc::CLOCK_REALTIME, given_ns)
                }
                _ => (libc::CLOCK_MONOTONIC, given_ns),
            }
        });
        let (left_ns, mut look_ns) = (deadline.map_or(0, |deadline| left_ns(clock, deadline)), None);
        let is_put_off = deadline.is_some() && awaits_home(clock, &args);
        if is_put_off || left_ns > SHORT_NS && matches!(command(&args), FUTEX_WAIT | FUTEX_WAIT_BITSET) {
            (args[TIMEOUT], look_ns) = (0, Some(self.plan_look(left_ns)?));
        } else if let Some((id, _)) = deadline {
            let mut host_ns = host_span_ns(left_ns);
            if id == libc::CLOCK_REALTIME {
                host_ns = host_ns.min(WALL_WATCH_NS);
                let command = if command(&args) == FUTEX_LOCK_PI { FUTEX_LOCK_PI2 } else { command(&args) };
                args[1] = (args[1] as i32 & libc::FUTEX_PRIVATE_FLAG | command) as u64;
            }
            if command(&args) != FUTEX_WAIT {
                host_ns = host_ns.saturating_add(monotonic_ns());
            }
            args[TIMEOUT] = self.free_timeout();
            if tracee.write_words(args[TIMEOUT], &[host_ns / NS_PER_S, host_ns % NS_PER_S]).is_err() {
                self.go_home(tid, "its host has no room for the timeout of its wait".to_owned(), true)?;
                return Ok(None);
            }
        }
        let mut entering = registers.at(code::call());
        entering.set_args(args);
        tracee.set_registers(entering)?;
        Ok(Some(Waiting { registers, wait, deadline, look_ns, is_put_off, host_timeout: args[TIMEOUT], key }))
    }

    /// The thread's stack may have no room for it.
    fn free_timeout(&self) -> u64 {
        let of = |thread: &Thread| if let State::InFutex(it) = &thread.state { Some(it.host_timeout) } else { None };
        let taken: HashSet<_> = self.threads.values().filter_map(of).collect();
        TIMEOUTS.step_by(size_of::<libc::timespec>()).find(|address| !taken.contains(address)).unwrap_or(TIMEOUTS.end)
    }

    /// Alarms cannot be cancelled, so none is set for later than the next whole second.
    fn plan_look(&self, left_ns: u64) -> io::Result<u64> {
        let now_ns = monotonic_ns();
        let look_ns =
            now_ns.saturating_add(left_ns.max(LEAST_LOOK_NS)).min((now_ns + 1).next_multiple_of(WALL_WATCH_NS));
        self.session.alarms.set(look_ns, &self.handle.wakeup).map(|()| look_ns)
    }

    pub fn next_long_wait(&self) -> Option<(Pid, (i32, u64))> {
        self.threads.iter().find_map(|(tid, thread)| match &thread.state {
            State::InFutex(waiting) if waiting.look_ns? <= monotonic_ns() => Some((*tid, waiting.deadline?)),
            _ => None,
        })
    }

    /// Ends the wait if its deadline has passed.
    pub async fn look_at_wait(&mut self, tid: Pid, deadline: (i32, u64)) -> anyhow::Result<()> {
        let left_ns = left_ns(&self.session.clock, deadline);
        let is_put_off = left_ns == 0 && self.session.clock.is_home_late();
        if let State::InFutex(waiting) = &mut self.thread(tid)?.state {
            waiting.is_put_off = is_put_off;
        }
        if left_ns == 0 && !is_put_off {
            self.park(tid).await?;
            return self.release(tid).await;
        }
        let look_ns = self.plan_look(if is_put_off { HOME_WATCH_NS } else { left_ns })?;
        if let State::InFutex(waiting) = &mut self.thread(tid)?.state {
            waiting.look_ns = Some(look_ns);
        }
        Ok(())
    }
}

/// Other kinds of wait are not ended by a handler.
fn awaits_home(clock: &Clock, args: &[u64; 6]) -> bool {
    matches!(command(args), FUTEX_WAIT | FUTEX_WAIT_BITSET) && clock.is_home_late()
}

fn left_ns(clock: &Clock, (id, deadline_ns): (i32, u64)) -> u64 {
    deadline_ns.saturating_sub(clock.read_ns(id).unwrap_or(0))
}
