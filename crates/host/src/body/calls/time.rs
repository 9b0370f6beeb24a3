//! Calls about time and usage that the runner can answer exactly.

use roam_abi::cpu::CpuClock;
use roam_os::procfs::TICK_NS;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::usage::Usage;

use super::EFAULT;
use crate::body::{Body, Thread};
use crate::session::Meter;

const NS_PER_S: u64 = 1_000_000_000;
const NS_PER_US: u64 = 1_000;

impl Body {
    /// The call's result, or `None` if only home can tell.
    pub fn tell_time(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<Option<i64>> {
        let (tracee, session) = (self.tracee(tid)?, self.session.clone());
        let put =
            |address, words: &[u64], result| if tracee.write_words(address, words).is_ok() { result } else { EFAULT };
        let put_unless_null =
            |address, words: &[u64], result| if address == 0 { result } else { put(address, words, result) };
        Ok(match nr as i64 {
            libc::SYS_clock_gettime => {
                let ns = session.clock.read_ns(args[0] as i32).or_else(|| self.cpu_clock_ns(tid, args[0] as i32));
                ns.map(|ns| put(args[1], &[ns / NS_PER_S, ns % NS_PER_S], 0))
            }
            libc::SYS_gettimeofday if args[1] == 0 => {
                let ns = session.clock.read_ns(libc::CLOCK_REALTIME);
                ns.map(|ns| put_unless_null(args[0], &[ns / NS_PER_S, ns % NS_PER_S / NS_PER_US], 0))
            }
            libc::SYS_time => {
                let seconds = session.clock.read_ns(libc::CLOCK_REALTIME_COARSE).map(|ns| ns / NS_PER_S);
                seconds.map(|seconds| put_unless_null(args[0], &[seconds], seconds as i64))
            }
            libc::SYS_getrusage => {
                let usage = if args[0] as i32 == libc::RUSAGE_THREAD {
                    self.thread_usage(tid)
                } else {
                    Some(self.meter(Meter::all))
                };
                usage.map(|usage| put(args[1], &usage.added_to([0; 18]), 0))
            }
            _ => None,
        })
    }

    pub fn fill_in_times(&self, thread: &Tracee, address: u64) {
        let usage = self.meter(Meter::cpu);
        // If this fails, so did the call.
        let _ = thread.write_words(address, &[usage.user_ns / TICK_NS, usage.system_ns / TICK_NS]);
    }

    fn cpu_clock_ns(&mut self, tid: Pid, id: i32) -> Option<u64> {
        let clock = CpuClock::from_id(id)?;
        let usage = match (clock.per_thread, clock.of) {
            (true, 0) => self.thread_usage(tid)?,
            (true, other) => self.thread_usage(Pid(other))?,
            (false, of) => (of == 0 || of == self.pid.0).then(|| self.meter(Meter::cpu))?,
        };
        Some(if clock.user_only { usage.user_ns } else { usage.cpu_ns })
    }

    fn thread_usage(&mut self, tid: Pid) -> Option<Usage> {
        self.threads.get_mut(&tid).map(Thread::usage)
    }
}
