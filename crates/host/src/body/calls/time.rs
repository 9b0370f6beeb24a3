//! Calls about time and usage that the runner can answer exactly.

use roam_abi::cpu::{CpuClock, bytes_of};
use roam_image::script::{Results, Script};
use roam_os::clock::monotonic_ns;
use roam_os::procfs::TICK_NS;
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{LastReadings, News};
use roam_protocol::usage::Usage;
use roam_stub::answer::Kind;

use super::EFAULT;
use crate::body::in_process::{Answer, Call};
use crate::body::log::Log;
use crate::body::thread::State;
use crate::body::{Body, Thread};
use crate::session::Meter;

const NS_PER_S: u64 = 1_000_000_000;
const NS_PER_US: u64 = 1_000;
/// Any stamp of home's may end the doubt sooner.
const DOUBT_LOOK_NS: u64 = 1_000_000;

/// Where a script will have put the host kernel's `rusage` of the process and of the thread that runs it.
pub struct UsageQuery([u64; 2]);

impl UsageQuery {
    pub fn add_to(script: &mut Script) -> Self {
        Self([libc::RUSAGE_SELF, libc::RUSAGE_THREAD].map(|who| {
            let room = script.room(18);
            script.call(libc::SYS_getrusage, &[who as u64, room]);
            room
        }))
    }
}

impl Body {
    /// Whether this is a `time` that only home could answer now, and that has to be logged. A replay can drop a reading that
    /// nobody asks for, but no call that went home. So it waits until the doubt has passed, which takes six ticks at most.
    pub fn must_await_second(&self, nr: u64) -> bool {
        nr == libc::SYS_time as u64 && matches!(self.log, Log::Kept(_)) && self.session.clock.is_second_in_doubt()
    }

    pub fn put_off(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<()> {
        let due_ns = monotonic_ns() + DOUBT_LOOK_NS;
        self.thread(tid)?.state = State::PutOff(notice, due_ns);
        Ok(self.session.alarms.set(due_ns, &self.handle.wakeup)?)
    }

    pub fn next_put_off(&self) -> Option<(Pid, Notice)> {
        self.threads.iter().find_map(|(tid, thread)| match thread.state {
            State::PutOff(notice, due_ns) if due_ns <= monotonic_ns() => Some((*tid, notice)),
            _ => None,
        })
    }

    /// The call's result, or `None` if only home can tell.
    pub async fn tell_time(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Option<i64>> {
        let Notice { nr, args, .. } = *notice;
        let tracee = self.tracee(tid)?;
        let put =
            |address, words: &[u64], result| if tracee.write_words(address, words).is_ok() { result } else { EFAULT };
        let put_unless_null =
            |address, words: &[u64], result| if address == 0 { result } else { put(address, words, result) };
        Ok(match nr as i64 {
            libc::SYS_clock_gettime => {
                let ns = match self.given_time(tid, notice, args[0] as i32)? {
                    None => self.cpu_clock_ns(tid, notice).transpose()?,
                    ns => self.offer_tape(tid).await.map(|()| ns)?,
                };
                ns.map(|ns| put(args[1], &[ns / NS_PER_S, ns % NS_PER_S], 0))
            }
            libc::SYS_gettimeofday if args[1] == 0 => {
                let ns = self.given_time(tid, notice, libc::CLOCK_REALTIME)?;
                ns.map(|ns| put_unless_null(args[0], &[ns / NS_PER_S, ns % NS_PER_S / NS_PER_US], 0))
            }
            libc::SYS_time if !self.log.is_on() && self.session.clock.is_second_in_doubt() => None,
            libc::SYS_time => {
                let seconds = self.given_time(tid, notice, libc::CLOCK_REALTIME_COARSE)?.map(|ns| ns / NS_PER_S);
                seconds.map(|seconds| put_unless_null(args[0], &[seconds], seconds as i64))
            }
            // This saves two stops. But a patched call would next be told the kernel's own split, which may be lower.
            libc::SYS_getrusage
                if args[0] as i32 == libc::RUSAGE_SELF
                    && self.threads.len() == 1
                    && tid == self.pid
                    && !self.session.patches_libc =>
            {
                let usage = self.given_usage(tid, notice, None, self.meter(Meter::tell))?;
                Some(put(args[1], &usage.added_to([0; 18]), 0))
            }
            libc::SYS_getrusage => {
                let (is_per_thread, [process, thread]) =
                    (args[0] as i32 == libc::RUSAGE_THREAD, self.measure(tid).await?);
                let before = bytes_of(&self.earlier_usage(tid, is_per_thread).added_to([0; 18]));
                self.publish_time(tid, notice, Kind::Usage, &before, before.len());
                let usage = self.given_usage(
                    tid,
                    notice,
                    is_per_thread.then_some(tid),
                    if is_per_thread { thread } else { process },
                )?;
                Some(put(args[1], &usage.added_to([0; 18]), 0))
            }
            _ => None,
        })
    }

    /// The exact usage of the thread's process and of the thread. It leaves the thread parked.
    pub async fn measure(&mut self, tid: Pid) -> anyhow::Result<[Usage; 2]> {
        self.park(tid).await?;
        let mut script = Script::default();
        let query = UsageQuery::add_to(&mut script);
        let results = script.run(&self.tracee(tid)?).await?;
        self.record_usage(tid, &query, &results)
    }

    pub fn record_usage(&mut self, tid: Pid, query: &UsageQuery, results: &Results) -> anyhow::Result<[Usage; 2]> {
        let [process, thread] = query.0.map(|room| results.words(room));
        let thread = self.thread(tid)?.tally().record(&thread);
        // A vfork child is a process of one thread.
        Ok([if self.is_own_thread(tid) { self.meter(|meter| meter.tally().record(&process)) } else { thread }, thread])
    }

    pub fn tell_last_readings(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (thread, process) = (self.thread(tid)?.usage(), self.meter(Meter::all));
        let monotonic_ns = self.session.clock.last_readings().reading_ns(libc::CLOCK_MONOTONIC);
        let readings = LastReadings { tid, process, thread, monotonic_ns };
        self.session.tell(self.handle.epoch, News::LastReadings(Box::new(readings)));
        Ok(())
    }

    /// Writes the process's own half of the answer to `times`.
    pub fn fill_in_times(thread: &Tracee, address: u64, usage: &Usage) {
        // If this fails, so did the call.
        let _ = thread.write_words(address, &[usage.user_ns / TICK_NS, usage.system_ns / TICK_NS]);
    }

    fn cpu_clock_ns(&mut self, tid: Pid, notice: &Notice) -> Option<anyhow::Result<u64>> {
        /// The low bits of the ID of a clock that counts exactly, and not by ticks.
        const SCHEDULED: i32 = 2;
        let id = notice.args[0] as i32;
        let clock = CpuClock::from_id(id)?;
        let usage = match (clock.per_thread, clock.of) {
            (true, 0) => self.threads.get_mut(&tid).map(Thread::usage)?,
            (true, other) => self.threads.get_mut(&Pid(other)).map(Thread::usage)?,
            // A vfork child is a process of one thread.
            (false, 0) if !self.is_own_thread(tid) => self.threads.get_mut(&tid).map(Thread::usage)?,
            (false, of) => (of == 0 || of == self.pid.0).then(|| self.meter(Meter::cpu))?,
        };
        if (id >= 0 || id & 3 == SCHEDULED) && (!clock.per_thread || [0, tid.0].contains(&clock.of)) {
            let before_ns = self.earlier_usage(tid, clock.per_thread).cpu_ns;
            self.publish_time(tid, notice, Kind::CpuClock, &before_ns.to_le_bytes(), size_of::<libc::timespec>());
        }
        let of = clock.per_thread.then_some(if clock.of == 0 { tid } else { Pid(clock.of) });
        Some(
            self.given_usage(tid, notice, of, usage)
                .map(|usage| if clock.user_only { usage.user_ns } else { usage.cpu_ns }),
        )
    }

    /// What the thread or its process had used before it came here.
    fn earlier_usage(&mut self, tid: Pid, is_per_thread: bool) -> Usage {
        match self.threads.get_mut(&tid).filter(|_| is_per_thread) {
            Some(thread) => thread.tally().before(),
            None => self.meter(|meter| meter.tally().before()),
        }
    }

    /// Both kinds of call say what they want in their first argument, and where in their second.
    fn publish_time(&mut self, tid: Pid, notice: &Notice, kind: Kind, before: &[u8], output_len: usize) {
        if self.is_own_thread(tid)
            && let Some(table) = self.in_process.table_for(notice)
        {
            let call =
                Call { tid, nr: notice.nr, args: [Some(notice.args[0]), None, None, None, None, None], path: None };
            table.publish(call, &Answer { kind, result: 0, output: (1, output_len), data: before, generation: None });
        }
    }
}
