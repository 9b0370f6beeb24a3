//! Adds the time spent away to what the home kernel says about CPU time.
//!
//! Filters show these calls whether a native thread or a deputy makes them, so one correction serves both.

use std::io;

use roam_abi::cpu::{CpuClock, Registers, SignalInfo, signal_bit};
use roam_image::script::{Results, Script, call_at};
use roam_os::procfs::{Fields, Stat, TICK_NS};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::LastReadings;
use roam_protocol::usage::{Rusage, Usage};
use roam_protocol::views::View;

use crate::job::Job;
use crate::process::Process;
use crate::process::thread::Thread;
use crate::record::{Legacy, Mail, Record};
use crate::trace::transfer::Transfer;
use crate::trace::{details, signalfd};

const NS_PER_S: u64 = 1_000_000_000;

pub fn asks_usage(nr: u64, args: &[u64; 6]) -> bool {
    match nr as i64 {
        libc::SYS_getrusage | libc::SYS_times | libc::SYS_clock_gettime => true,
        libc::SYS_wait4 => args[3] != 0,
        libc::SYS_waitid => args[4] != 0,
        _ => false,
    }
}

pub fn is_wait(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_wait4 | libc::SYS_waitid)
}

/// Asks what the home kernel has counted for the thread that runs the script, and for its process.
pub fn ask_at_home(script: &mut Script) -> impl Fn(&Results) -> [Usage; 2] + use<> {
    let asked =
        [(libc::RUSAGE_THREAD, libc::CLOCK_THREAD_CPUTIME_ID), (libc::RUSAGE_SELF, libc::CLOCK_PROCESS_CPUTIME_ID)];
    let rooms = asked.map(|(who, clock)| {
        let (rusage, time) = (script.room(18), script.room(2));
        script.call(libc::SYS_clock_gettime, &[clock as u64, time]);
        script.call(libc::SYS_getrusage, &[who as u64, rusage]);
        (rusage, time)
    });
    move |results| {
        rooms.map(|(rusage, time)| {
            let [seconds, ns] = results.words(time);
            let usage = Usage::from_rusage(&results.words(rusage), seconds * NS_PER_S + ns);
            // Milliseconds can pass between the two calls, and a body's parts would then never add up to its clock.
            Usage { cpu_ns: usage.cpu_ns.max(usage.user_ns + usage.system_ns), ..usage }
        })
    }
}

/// Has a thread that is leaving a call make `getrusage` from the same instruction. `None` if it has no stack to spare.
async fn rusage_at_home(thread: &Tracee, who: i32) -> io::Result<Option<Rusage>> {
    let registers = thread.registers()?;
    let (site, room) = (registers.before_call(0).rip, registers.spare_stack(size_of::<Rusage>() as u64));
    let Ok(before) = thread.read(room, size_of::<Rusage>()) else { return Ok(None) };
    let asked = call_at(thread, site, libc::SYS_getrusage, [who as u64, room, 0, 0, 0, 0]).await;
    let rusage = asked.and_then(|_| thread.read_words(room)).ok();
    thread.write_some(room, &before);
    Ok(rusage)
}

impl Process {
    /// For a thread that is leaving a call for which `asks_usage` held.
    pub async fn correct_usage(&mut self, tid: Pid) -> io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        let (args, result) = (registers.args(), registers.result());
        if registers.call() == Some(libc::SYS_times as u64) && result >= 0 && args[0] != 0 {
            return self.correct_times(tid, args[0]).await;
        }
        if registers.call() == Some(libc::SYS_clock_gettime as u64) {
            self.refresh_clock(args[0] as i32).await;
        }
        if self.filters.shows_waits {
            self.note_wait(&tracee, &registers);
        }
        let children = || self.children_away(&self.record);
        let add_rusage =
            |address, away: Usage| tracee.write_words(address, &away.added_to(tracee.read_words(address)?));
        // A wait that finds no child writes nothing.
        let add_childs =
            |address, child| if child == 0 { Ok(()) } else { add_rusage(address, self.child_away(Pid(child))) };
        // The kernel has just written there, so this fails only if the program has unmapped it since.
        let _ = match registers.orig_rax as i64 {
            _ if result < 0 => Ok(()),
            libc::SYS_getrusage => match args[0] as i32 {
                libc::RUSAGE_CHILDREN => tracee.read_words(args[1]).and_then(|at_home| {
                    let at_home = self.record.children.borrow().without_intermediates(at_home);
                    tracee.write_words(args[1], &children().added_to(at_home))
                }),
                libc::RUSAGE_THREAD => add_rusage(args[1], self.thread_away(tid)),
                _ => add_rusage(args[1], self.process_away(self.threads[&tid].group)),
            },
            libc::SYS_wait4 => add_childs(args[3], result as i32),
            libc::SYS_waitid => tracee.read_words(args[2]).and_then(|[_, _, child]| add_childs(args[4], child as i32)),
            libc::SYS_clock_gettime => tracee.read_words(args[1]).and_then(|[seconds, ns]| {
                let ns = ns.saturating_add(self.clock_away_ns(tid, args[0] as i32));
                tracee.write_words(args[1], &[seconds + ns / NS_PER_S, ns % NS_PER_S])
            }),
            libc::SYS_rt_sigtimedwait => tracee
                .read_words(args[1])
                .and_then(|info| tracee.write_words(args[1], &self.as_awaited(SignalInfo(info)).0)),
            _ => Ok(()),
        };
        Ok(())
    }

    /// For a thread that is leaving any call, in a process that can be given no filter for its waits.
    pub fn note_followed_wait(&self, tid: Pid) -> io::Result<()> {
        if !self.is_followed_for_waits() || self.role.is_deputy() {
            return Ok(());
        }
        if !self.record.facts.borrow().shows_waits {
            self.note_reapings();
        }
        let tracee = &self.threads[&tid].tracee;
        tracee.registers().map(|registers| self.note_wait(tracee, &registers))
    }

    /// Does nothing unless the thread is leaving a wait that has succeeded.
    fn note_wait(&self, thread: &Tracee, registers: &Registers) {
        let (args, result) = (registers.args(), registers.result());
        if registers.call().is_some_and(is_wait) && result >= 0 {
            let is_waitid = registers.call() == Some(libc::SYS_waitid as u64);
            match if is_waitid { thread.read_words(args[2]).map(|[_, _, pid]| pid) } else { Ok(result as u64) } {
                Ok(pid) => self.note_reaping(Pid(pid as i32)),
                Err(_) => self.note_reapings(),
            }
        }
    }

    /// Adding ticks would round twice, and give one fewer than the process or its child has already read. So the thread is
    /// made to ask for the microseconds.
    async fn correct_times(&mut self, tid: Pid, address: u64) -> io::Result<()> {
        let Thread { tracee, group, .. } = &self.threads[&tid];
        // The runner fills in a body's own time.
        let own = if self.record.is_away() { Usage::default() } else { self.process_away(*group) };
        let (children, has_intermediate) =
            (self.children_away(&self.record), self.record.children.borrow().has_intermediate());
        let halves = [
            (own.cpu_ns > 0, libc::RUSAGE_SELF, own),
            (children.cpu_ns > 0 || has_intermediate, libc::RUSAGE_CHILDREN, children),
        ];
        for (address, (_, who, away)) in (address..).step_by(16).zip(halves).filter(|(_, (is_wrong, ..))| *is_wrong) {
            let Some(mut at_home) = rusage_at_home(tracee, who).await? else { continue };
            if who == libc::RUSAGE_CHILDREN {
                at_home = self.record.children.borrow().without_intermediates(at_home);
            }
            let sum = Usage::from_rusage(&at_home, 0) + away;
            // The kernel has just written there, so this fails only if the program has unmapped it since.
            let _ = tracee.write_words(address, &[sum.user_ns / TICK_NS, sum.system_ns / TICK_NS]);
        }
        // The calls have used up any trap that was due, as for a job-control stop.
        if halves.iter().any(|(is_wrong, ..)| *is_wrong) { tracee.interrupt() } else { Ok(()) }
    }

    /// What a thread has to add to home's reading of a clock.
    pub fn clock_away_ns(&self, tid: Pid, clock: i32) -> u64 {
        let Some(clock) = CpuClock::from_id(clock) else { return 0 };
        let away = match (clock.per_thread, clock.of) {
            (true, 0) => self.thread_away(tid),
            (true, other) => self.thread_away(Pid(other)),
            (false, 0) => self.process_away(self.threads[&tid].group),
            (false, other) => self.process_away(Pid(other)),
        };
        if clock.user_only { away.user_ns } else { away.cpu_ns }
    }

    /// Another process may have told the reader of a later time than its host has reported yet.
    async fn refresh_clock(&self, clock: i32) {
        let of_other = CpuClock::from_id(clock).filter(|clock| !clock.per_thread && clock.of != self.pid.0);
        if let Some(subject) = of_other.and_then(|clock| self.job.record(Pid(clock.of))) {
            // If the host is silent, its last report is the best that there is.
            let _ = self.look(&subject, subject.pid, View::Schedstat).await;
        }
    }

    fn thread_away(&self, tid: Pid) -> Usage {
        self.threads.get(&tid).map(|thread| thread.used_away).unwrap_or_default()
    }

    fn process_away(&self, pid: Pid) -> Usage {
        let _accounts = self.job.accounts.lock();
        let dead =
            self.job.tracer.has_died(pid.0).then(|| self.legacy_of_child(pid).or_else(|| self.legacy_of_zombie(pid)));
        dead.flatten().map(|legacy| legacy.own).or_else(|| Some(self.job.record(pid)?.away())).unwrap_or_default()
    }

    /// With its own children's, as `wait4` reports it.
    fn child_away(&self, pid: Pid) -> Usage {
        let _accounts = self.job.accounts.lock();
        let dead = self.legacy_of_child(pid);
        let legacy = dead.or_else(|| self.job.record(pid).map(|child| self.legacy_of(&child))).unwrap_or_default();
        legacy.own + legacy.children
    }

    fn legacy_of_child(&self, pid: Pid) -> Option<Legacy> {
        self.adopt_zombies();
        self.record.children.borrow().legacy(pid)
    }

    fn legacy_of(&self, record: &Record) -> Legacy {
        self.pass_on_zombies(record);
        let facts = record.facts.borrow();
        let (shown, first_thread) = (facts.shown, facts.threads_shown.get(&record.pid).copied().unwrap_or_default());
        drop(facts);
        Legacy { own: record.away(), children: record.children.borrow_mut().waited_for(), shown, first_thread }
    }

    /// `None` also if it had used nothing away.
    pub fn legacy_of_zombie(&self, pid: Pid) -> Option<Legacy> {
        let _accounts = self.job.accounts.lock();
        let stat = Stat::of_thread(pid.0).ok().filter(|stat| stat.state == 'Z')?;
        let of_parent = self.job.record(Pid(stat.parent())).and_then(|parent| parent.children.borrow().legacy(pid));
        of_parent.or_else(|| self.job.accounts.zombies.borrow().legacy(pid))
    }

    /// For a thread that is entering a watched `prctl`.
    pub fn note_subreaper(&self, args: &[u64; 6]) {
        self.job.has_subreaper.set(true);
        if args[0] as i32 == libc::PR_SET_CHILD_SUBREAPER {
            self.record.facts.borrow_mut().is_subreaper = args[1] != 0;
            if args[1] != 0 && !self.job.has_own_subreaper.replace(true) {
                self.job.processes.all().iter().for_each(|record| record.post(Mail::Spread));
            }
        }
    }

    /// For a process that shows its waits, and is stopped after one. Its zombies that have gone are its own to count.
    pub fn note_reapings(&self) {
        self.record.facts.borrow_mut().shows_waits = true;
        self.children_away(&self.record);
    }

    /// The same for a wait that has named this child. A look at each of its zombies would make reaping many of them quadratic.
    fn note_reaping(&self, child: Pid) {
        let _accounts = self.job.accounts.lock();
        self.adopt_zombies();
        self.collect_legacies(&self.record);
        self.record.children.borrow_mut().note_wait(child);
    }

    /// The kernel hands zombies to a subreaper before the keeper hears of their parent's end.
    fn adopt_zombies(&self) {
        if self.record.facts.borrow().is_subreaper {
            self.job.tracer.collect_all();
            self.job.processes.all().iter().for_each(|record| self.pass_on_zombies(record));
        }
    }

    /// If this process has ended, the accounts of the zombies that it has left go to whoever has adopted them.
    fn pass_on_zombies(&self, parent: &Record) {
        if !self.job.tracer.has_died(parent.pid.0) {
            return;
        }
        if !parent.facts.borrow().shows_waits {
            parent.children.borrow_mut().find_gone();
        }
        let parent_of =
            |pid: Pid| Stat::of_thread(pid.0).ok().filter(|stat| stat.state == 'Z').map(|stat| Pid(stat.parent()));
        let left = parent.children.borrow_mut().give_up(|pid| parent_of(pid) != Some(parent.pid));
        for (pid, legacy) in left {
            // One that has gone already was reaped by the nearest subreaper.
            let reaper = parent_of(pid).or_else(|| self.subreaper_above(parent));
            self.hand_over(pid, legacy, reaper);
        }
    }

    fn subreaper_above(&self, record: &Record) -> Option<Pid> {
        let reaper_of = |record: &Record| self.job.record(record.reaper.get()?);
        let mut ancestors =
            std::iter::successors(reaper_of(record), |it| reaper_of(it)).take(self.job.processes.count());
        ancestors.find(|it| it.facts.borrow().is_subreaper).map(|it| it.pid)
    }

    /// This process has ended, and the kernel has found other parents for its children.
    pub fn note_orphans(&self) {
        let _accounts = self.job.accounts.lock();
        let all = if self.job.has_subreaper.get() { self.job.processes.all() } else { Vec::new() };
        for orphan in all.iter().filter(|child| child.reaper.get() == Some(self.pid)) {
            orphan.reaper.set(Stat::of_thread(orphan.pid.0).ok().map(|stat| Pid(stat.parent())));
        }
    }

    /// What the children that a process has waited for had used away.
    pub fn children_away(&self, parent: &Record) -> Usage {
        let _accounts = self.job.accounts.lock();
        self.adopt_zombies();
        self.collect_legacies(parent);
        parent.children.borrow_mut().waited_for()
    }

    /// The task of a child that was in a move may not have heard of its death yet.
    pub fn collect_legacies(&self, parent: &Record) {
        let (Job { accounts, tracer, .. }, record) = (&*self.job, |pid| self.job.record(pid));
        let _accounts = accounts.lock();
        tracer.collect_exits();
        let dead =
            accounts.unsettled(|pid| record(pid).is_some() && tracer.has_died(pid.0)).into_iter().filter_map(record);
        dead.filter(|child| child.reaper.get() == Some(parent.pid)).for_each(|child| self.bequeath_usage(&child));
    }

    /// Hands the account of a dead process to its parent.
    pub fn bequeath_usage(&self, dead: &Record) {
        let _accounts = self.job.accounts.lock();
        let legacy = self.legacy_of(dead);
        if (legacy.own + legacy.children).cpu_ns > 0 {
            self.hand_over(dead.pid, legacy, dead.reaper.get());
        }
    }

    fn hand_over(&self, dead: Pid, legacy: Legacy, parent: Option<Pid>) {
        let Some(parent) = parent.and_then(|parent| self.job.record(parent)) else {
            return self.job.accounts.zombies.borrow_mut().add(dead, legacy);
        };
        let ignored = Fields::of(parent.pid.0, "status").map_or(0, |status| status.number("SigIgn", 16));
        let wants_no_zombies = parent.facts.borrow().wants_no_zombies || ignored & signal_bit(libc::SIGCHLD) != 0;
        parent.children.borrow_mut().died(dead, legacy, wants_no_zombies);
    }

    /// For a thread that is about to set its action for SIGCHLD to the one at this address.
    pub fn note_child_action(&self, tid: Pid, address: u64) {
        let own = self.threads.get(&tid).filter(|thread| thread.group == self.pid);
        if let Some(Ok([_handler, flags])) = own.map(|thread| thread.tracee.read_words(address)) {
            self.record.facts.borrow_mut().wants_no_zombies = flags & libc::SA_NOCLDWAIT as u64 != 0;
        }
    }

    /// The details of a signal, which for a SIGCHLD include the child's CPU time.
    pub fn with_time_away(&self, mut info: SignalInfo) -> SignalInfo {
        if info.signal() == libc::SIGCHLD && (libc::CLD_EXITED..=libc::CLD_CONTINUED).contains(&info.code()) {
            let away = self.process_away(Pid(info.sender()));
            info.add_child_ticks(away.user_ns / TICK_NS, away.system_ns / TICK_NS);
        }
        self.with_true_status(info)
    }

    /// The details of a signal that `sigtimedwait` has taken, and for which there has been no stop.
    fn as_awaited(&self, info: SignalInfo) -> SignalInfo {
        match details::stands_for_kernel(info.signal(), info.code(), info.sender()) {
            true => SignalInfo::from_kernel(info.signal()),
            false => self.with_time_away(info),
        }
    }

    /// Does the same for a read that has returned `len`, and says whether that was from a signalfd.
    pub fn amend_signals(&mut self, tid: Pid, nr: u64, args: [u64; 6], len: u64) -> io::Result<bool> {
        let tracee = self.thread(tid)?.tracee.clone();
        let is_of_signals = self.filters.has_signalfd && signalfd::is_behind(&tracee, args[0] as i32);
        if is_of_signals {
            let true_signal = |child| self.record.children.borrow().true_signal(child);
            signalfd::amend(Transfer::new(&tracee, nr, args), len, |child| self.process_away(child), true_signal)?;
        }
        Ok(is_of_signals)
    }

    pub fn on_last_readings(&mut self, readings: &LastReadings) {
        self.record.live().inspect(|body| body.note_usage(readings.process));
        if let Some(deputy) = self.role.deputy_mut() {
            deputy.clock_at_exec_ns = readings.monotonic_ns;
        }
        self.note_thread_usage(readings.tid, readings.thread);
    }

    /// A body's thread has used this much in its life.
    pub fn note_thread_usage(&mut self, tid: Pid, usage: Usage) {
        if let Some(Thread { slot: Some(slot), used_away, .. }) = self.threads.get_mut(&tid) {
            *used_away += usage - std::mem::replace(&mut slot.usage_on_arrival, usage);
            self.record.facts.borrow_mut().threads_shown.entry(tid).or_default().0 = *used_away;
        }
    }
}
