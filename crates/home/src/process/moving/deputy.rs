//! Turning a process into its own deputy, and back. Every thread is parked throughout.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use anyhow::{Context, bail, ensure};
use roam_abi::cpu::{PAGE, signal_bit};
use roam_abi::filter::{self, Instruction};
use roam_abi::table::{self, Duty, Route};
use roam_image::cpu_timers::{self, Delays};
use roam_image::memory::{self, overlaps, span};
use roam_image::script::{self, Results, Script};
use roam_image::{guard_regions, precopy, process, signal_stack, thread};
use roam_net::pages::Memory;
use roam_os::maps::{self, Region};
use roam_os::overcommit::Policy;
use roam_os::procfs::{self, Fields};
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::cpu::xsave;
use roam_protocol::image::{
    Backing, CpuTimers, Image, Limits, Mapping, ProcessState, Rights, ThreadImage, Trait, Vdso, Wait,
};
use roam_protocol::ranges::{self, Ranges};
use roam_protocol::usage::Usage;
use roam_stub::layout::{MAX_THREADS, SCRATCH, SCRIPT, ZONE};
use roam_stub::vdso;

use super::lowered_limits::FormerLimits;
use super::retries::FailedReturns;
use crate::calls::mailbox::Segment;
use crate::calls::slot::Slot;
use crate::files::copies::MappedCopies;
use crate::memory::sharing;
use crate::process::Process;
use crate::process::serving::deferred;
use crate::process::serving::handlers::Handlers;
use crate::process::states::Role;
use crate::process::stops::accounting;
use crate::process::thread::State;
use crate::trace::call_name::CallName;
use crate::trace::interrupted::Interrupted;
use crate::trace::obstacles::{self, Seen};
use crate::trace::pipes;
use crate::trace::portals;
use crate::trace::privileges;
use crate::trace::saved_call::SavedCall;
use crate::trace::transfer::Transfer;

/// Far more than a vDSO function takes, even if the clock ticks in its middle.
const MOST_STEPS: usize = 5000;
/// The keeper holds on to what an interrupted read has got, which can be far more than the process has memory.
const MOST_RECEIVED_BYTES: u64 = 64 << 20;

/// Until a process first leaves, the kernel is right about its own CPU time.
static OWN_USAGE: LazyLock<Vec<Instruction>> = LazyLock::new(filter::own_usage);

#[derive(Clone)]
pub struct Deputy {
    /// A `syscall` instruction outside the stub.
    site: u64,
    pub segment: Arc<Segment>,
    /// The kernel's own pages.
    vdso: Range<u64>,
    /// What `ps` shows, which stays at home.
    pub arguments: Range<u64>,
    pub copies: MappedCopies,
    /// Where it has mapped something that the body was never told of, since the call is to be made again at home.
    pub untold: Ranges,
    pub failed_returns: FailedReturns,
    /// The size of the pages for which a return was last refused.
    pub refused_bytes: u64,
    /// From the capture until the commit, during which they are stopped.
    cpu_timers: Option<CpuTimers>,
    pub former_limits: FormerLimits,
    pub deferral: Option<deferred::Terms>,
    /// The stale copies from which its body is kept during the return that is under way.
    pub covered: Ranges,
    /// The monotonic clock on its host when it last called `exec` there.
    pub clock_at_exec_ns: u64,
    pub handlers: Handlers,
}

impl Deputy {
    pub fn fork(&self) -> Self {
        Self { covered: Ranges::new(), clock_at_exec_ns: 0, handlers: Handlers::default(), ..self.clone() }
    }
}

impl Process {
    /// Gives the process the stub and captures it. `detach` undoes this.
    pub async fn attach(&mut self) -> anyhow::Result<(Image, Memory)> {
        ensure!(!self.threads.has_vfork_child(self.pid), "it is in the middle of a vfork");
        let mut seen = obstacles::at_a_glance(self.pid, &self.job.spec, pipes::FEW)?;
        privileges::check_all(&self.threads.tids(), self.job.spec.uid)?;
        ensure!(self.received_bytes()? <= MOST_RECEIVED_BYTES, "it is in the middle of a long read");
        self.program.views.take_over(self.pid, &seen.descriptors)?;
        let leader = self.thread(self.pid)?.tracee.clone();
        let (stand_in, vdso, site) = self.vdso_stand_in(&leader).await?;
        for tid in self.threads.tids() {
            let tracee = self.thread(tid)?.tracee.clone();
            let is_in_vdso_call = self.threads[&tid].is_in_call() && vdso.range.contains(&tracee.registers()?.rip);
            ensure!(!is_in_vdso_call, "it is in the middle of a call of its vDSO's");
            thread::abort_sequence(&tracee, tracee.rseq()?)?;
            step_out_of(&tracee, &vdso).await?;
        }
        let former_limits = FormerLimits::of(&leader)?;
        let segment =
            self.job.mailboxes.install(&leader, site, &self.record.wakeup).await.context("making mailboxes")?;
        self.role = Role::Deputy(Box::new(Deputy {
            site,
            segment,
            vdso: vdso.range.clone(),
            arguments: 0..0,
            copies: MappedCopies::default(),
            untold: Ranges::new(),
            failed_returns: FailedReturns::default(),
            refused_bytes: 0,
            cpu_timers: None,
            former_limits,
            deferral: None,
            covered: Ranges::new(),
            clock_at_exec_ns: 0,
            handlers: Handlers::default(),
        }));
        let (protection, flags) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED);
        let args = [SCRIPT.start, SCRIPT.end - SCRIPT.start, protection as u64, flags as u64, u64::MAX, 0];
        script::call_in_stub(&leader, libc::SYS_mmap, args).await?;
        self.look_at_further_descriptors(&leader, &mut seen).await?;

        let (state, mut threads, usage) = self.capture_threads().await?;
        let deputy = self.role.deputy_mut().context("no deputy")?;
        deputy.arguments = process::argument_pages(&state);
        let mut regions = memory::regions(&leader)?;
        regions.retain(|region| !overlaps(&region.range, &vdso.range));
        if let Some(stack) =
            regions.iter().find(|region| region.has_flag("gd") && overlaps(&region.range, &deputy.arguments))
        {
            deputy.arguments.end = stack.range.end;
        }
        self.program.portals.survey(self.pid, seen.portals, &regions)?;
        self.check_unreached(&seen.descriptors).await?;
        let mut mappings = stand_in;
        for parts in regions
            .chunk_by(|one, next| !one.shared && !next.shared && one.inode == next.inode && one.name == next.name)
        {
            mappings.extend(self.describe(parts).await?);
        }
        mappings.sort_by_key(|mapping| mapping.range.start);

        let timer_signals = cpu_timers::pending_signals(&leader)?;
        for captured in &mut threads {
            captured.wait = self.wait_to_carry(captured.tid, &mappings)?;
            captured.is_repeating = captured.wait.is_none() && self.thread(captured.tid)?.is_in_call();
            captured.overtaken = self.thread(captured.tid)?.overtaken.take().map(|followed| followed.wait);
            let tracee = &self.thread(captured.tid)?.tracee;
            sharing::check_thread(tracee, captured, &mappings)?;
            captured.awaits_timer_signal = timer_signals != 0 && timer_signals & !tracee.mask()? != 0;
        }

        let last_readings = self.job.links.stamp();
        let mut image = Image {
            pid: self.pid,
            mappings,
            guard_regions: guard_regions::of(&leader)?,
            inheritance: None,
            revision: None,
            vdso,
            state,
            threads,
            usage,
            last_readings,
        };
        ensure!(guard_regions::can_travel(&image), "it has guard regions in a mapped file or in locked memory");
        self.complete_signal_stacks(&mut image.threads).await?;
        ensure!(!image.threads.iter().any(|thread| xsave::has_tiles(&thread.vector_state)), USES_TILES);
        let mut pages = memory::own_pages(&leader, &image, &regions)?;
        let whole = self.job.store.get().map(|_| (pages.ranges.clone(), pages.blank.clone()));
        if let Some(precopy) = &self.transit().precopy {
            precopy.revise(&mut image, &mut pages)?;
        } else if !self.travels_whole() {
            let shared = self.program.family.share(&self.job, &leader, &mut image, &mut pages).await;
            self.transit().snapshot =
                shared.inspect_err(|error| tracing::debug!(pid = %self.pid, "no snapshot: {error:#}")).unwrap_or(None);
        }
        if let Some((all, blank)) = whole {
            let own = if image.inheritance.is_some() { pages.ranges.clone() } else { all };
            self.transit().pages_to_save = Some(Memory { blank, ..Memory::new(pages.file.try_clone()?, own) });
        }
        Ok((image, pages))
    }

    async fn look_at_further_descriptors(&mut self, leader: &Tracee, seen: &mut Seen) -> anyhow::Result<()> {
        let Some(last) = seen.descriptors.get(pipes::FEW - 1) else { return Ok(()) };
        let (further, task) = (pipes::all_but_pipes(leader, last + 1).await?, leader.task()?);
        seen.portals.extend(obstacles::portals_among(self.pid, &task, &further)?);
        self.program.views.take_over(self.pid, &further)?;
        seen.descriptors.extend(further);
        let body = self.transit().epoch;
        self.settle_deferral(body, &task, || Ok(seen.descriptors.iter().copied()));
        Ok(())
    }

    async fn complete_signal_stacks(&mut self, threads: &mut [ThreadImage]) -> anyhow::Result<()> {
        if threads.iter().any(|thread| signal_stack::is_set(thread.signal_stack)) {
            for thread in self.threads.values() {
                ensure!(thread.tracee.pending_signals()? & signal_bit(libc::SIGTRAP) == 0, "it has a pending SIGTRAP");
            }
        }
        for ThreadImage { tid, signal_stack: stack, .. } in threads {
            ensure!(
                signal_stack::can_travel(*stack),
                "it has inherited flags for its signal stack that no call can set"
            );
            *stack = signal_stack::complete(&self.thread(*tid)?.tracee, *stack).await?;
        }
        Ok(())
    }

    /// Runs one script in each thread, which also gives it its slot. Returns the process's usage too.
    async fn capture_threads(&mut self) -> anyhow::Result<(ProcessState, Vec<ThreadImage>, Usage)> {
        let (pid, mut threads) = (self.pid, Vec::new());
        for tid in self.threads.tids().into_iter().filter(|tid| *tid != pid) {
            threads.push(self.capture_thread(tid, Script::default(), |_, _| ()).await?.0);
        }
        // The leader goes last, so that the process's time includes all that this has cost the other threads.
        let mut script = Script::default();
        let worn = (!self.shows_own_usage).then(|| script.wear(&OWN_USAGE));
        let state = process::ask(&self.thread(pid)?.tracee, &mut script)?;
        let note_effects = |process: &mut Self, results: &Results| {
            process.shows_own_usage |= worn.is_some_and(|worn| !script::is_error(results.result(worn)));
            let state = state(results);
            if let Some(deputy) = process.role.deputy_mut() {
                deputy.cpu_timers = Some(state.cpu_timers).filter(|timers| *timers != CpuTimers::default());
            }
            state
        };
        let (leader, at_home, mut state) = self.capture_thread(pid, script, note_effects).await?;
        self.past_moves.timer_delays.make_up(&mut state.cpu_timers);
        threads.push(leader);
        threads.reverse();
        Ok((state, threads, self.record.away() + at_home))
    }

    /// Runs `script` too, whose results go to `note_effects` even if a call has failed. Returns the process's usage at home as well.
    async fn capture_thread<T>(
        &mut self,
        tid: Pid,
        mut script: Script,
        note_effects: impl FnOnce(&mut Self, &Results) -> T,
    ) -> anyhow::Result<(ThreadImage, Usage, T)> {
        self.give_slot(tid, &mut script)?;
        let (used_at_home, image) = (accounting::ask_at_home(&mut script), thread::ask(&mut script));
        let results = script.run_unchecked(&self.thread(tid)?.tracee).await?;
        let noted = note_effects(self, &results);
        results.check()?;
        let (thread, [own, whole]) = (self.thread(tid)?, used_at_home(&results));
        Ok((ThreadImage { usage: own + thread.used_away, ..image(&thread.tracee, tid, &results)? }, whole, noted))
    }

    /// Takes the stub away again.
    pub async fn detach(&mut self) -> anyhow::Result<()> {
        self.record.dismiss_spare().await?;
        self.threads.values_mut().for_each(|thread| thread.slot = None);
        if let Role::Deputy(deputy) = std::mem::take(&mut self.role) {
            let Deputy { site, cpu_timers, .. } = *deputy;
            let mut script = Script::default();
            cpu_timers.inspect(|timers| cpu_timers::set(&mut script, timers));
            script.run(&self.any_thread()?).await?;
            let [start, len] = span(&ZONE);
            script::call_at(&self.any_thread()?, site, libc::SYS_munmap, [start, len, 0, 0, 0, 0]).await?;
        }
        Ok(())
    }

    /// The move is committed: the process gives its memory back, and its threads start to serve.
    pub async fn become_deputy(&mut self, image: &Image) -> anyhow::Result<()> {
        self.role.deputy_mut().context("no deputy")?.cpu_timers = None;
        for (index, captured) in image.threads.iter().enumerate() {
            let thread = self.thread(captured.tid)?;
            let (slot, mut script) = (thread.slot.as_mut().context("no slot")?, Script::default());
            let interrupted = thread.interrupted.take().filter(|_| captured.wait.is_none());
            slot.saved_call =
                interrupted.map(|interrupted| SavedCall::take(interrupted, &thread.tracee)).transpose()?;
            captured.rseq.inspect(|rseq| thread::unregister_rseq(&mut script, *rseq));
            let tracee = thread.tracee.clone();
            if index + 1 == image.threads.len() {
                self.add_emptying(&mut script, image)?;
            }
            start_serving(&tracee, self.threads.slot(captured.tid)?, script).await?;
        }
        self.make_spare(&self.any_thread()?).await
    }

    /// For a thread or a process that a deputy has just made, with the mask that its parent really has.
    pub async fn enlist_newborn(&mut self, tid: Pid, mask: u64) -> anyhow::Result<()> {
        let (tracee, mut script) = (self.thread(tid)?.tracee.clone(), Script::default());
        tracee.stop().await?;
        self.thread(tid)?.state = State::Parked;
        // A new process has inherited its parent's segment.
        if tid == self.pid {
            let deputy = self.role.deputy_mut().context("no deputy")?;
            deputy.segment = self.job.mailboxes.install(&tracee, deputy.site, &self.record.wakeup).await?;
        }
        self.give_slot(tid, &mut script)?;
        start_serving(&tracee, self.threads.slot(tid)?, script).await?;
        if tid == self.pid {
            self.make_spare(&tracee).await?;
        }
        tracee.set_mask(mask)?;
        Box::pin(self.release(tid)).await
    }

    /// Maps the image's memory around the deputy's files. Returns where its pages may go; `empty` undoes this.
    pub async fn make_room(&mut self, image: &Image, is_round: bool) -> anyhow::Result<Memory> {
        let (thread, deputy) = (self.any_thread()?, self.role.deputy().context("no deputy")?);
        let lifted = deputy.former_limits.lift_for(image, &thread).await?;
        let room = self.map_image(image, is_round).await;
        lifted.put_back(&thread).await?;
        room
    }

    async fn map_image(&mut self, image: &Image, is_round: bool) -> anyhow::Result<Memory> {
        let (leader, deputy) = (self.any_thread()?, self.role.deputy().context("no deputy")?);
        let mut tids: Vec<_> = image.threads.iter().map(|thread| thread.tid).collect();
        tids.sort();
        ensure!(tids == self.threads.tids() && image.vdso.range == deputy.vdso, "the image is not of this process");
        // `ps` must never find the arguments gone, so the stack that holds them is grown back rather than mapped anew.
        let is_regrown = |mapping: &Mapping| {
            mapping.traits.contains(&Trait::GrowsDown)
                && mapping.range.end == deputy.arguments.end
                && mapping.range.start <= deputy.arguments.start
                && leader.grow_stack_to(mapping.range.start)
        };
        let (kept, fresh): (Vec<_>, Vec<_>) =
            image.mappings.iter().partition(|mapping| mapping.backing != Backing::Anonymous || is_regrown(mapping));
        let mut script = Script::default();
        let precopied = image.revision.as_ref().map(|revision| revision.kept.clone()).unwrap_or_default();
        let in_place = kept.iter().map(|mapping| mapping.range.clone()).chain([deputy.vdso.clone()]);
        memory::unmap_all_but(&mut script, in_place.chain(precopied.iter().cloned()));
        // The scratch memory of threads that have ended would count against the process's limits.
        let mut in_use: Vec<_> =
            self.threads.values().filter_map(|thread| Some(thread.slot.as_ref()?.scratch())).collect();
        in_use.sort_by_key(|scratch| scratch.start);
        for unused in ranges::subtract(std::slice::from_ref(&(SCRATCH..ZONE.end)), &in_use) {
            script.call(libc::SYS_munmap, &span(&unused));
        }
        // What the deputy has mapped over a file stays as it is. The process's next call is to do just that.
        let of_files = kept.iter().filter(|mapping| mapping.backing != Backing::Anonymous);
        let of_files: Ranges = of_files.map(|mapping| mapping.range.clone()).collect();
        let replaced = ranges::union(&deputy.copies.replaced(image), &ranges::intersect(&of_files, &deputy.untold));
        for mapping in kept.iter().filter(|mapping| !overlaps(&mapping.range, &deputy.vdso)) {
            for range in ranges::subtract(std::slice::from_ref(&mapping.range), &replaced) {
                let part = Mapping { range, ..Mapping::clone(mapping) };
                memory::refresh(&mut script, &if is_round { memory::beside_body(&part) } else { part });
            }
        }
        precopy::extend(&mut script, &precopied, fresh)
            .iter()
            .for_each(|mapping| memory::map(&mut script, mapping, -1));
        image.revision.iter().for_each(|revision| precopy::drop_pages(&mut script, revision));
        script.run(&leader).await?;
        let mut room = memory::room_for_pages(&leader, image)?;
        // No watch tells of what another client of a file server has done.
        self.job.files.watches.catch_up();
        let has_failed = deputy.failed_returns.are_any();
        let truncated = deputy.copies.truncated(image, |source| source.has_changed() || has_failed).await;
        room.discarded = ranges::union(&truncated, &replaced);
        if deputy.copies.need_a_server() {
            room.served = Some((leader.task()?.into(), of_files));
        }
        Ok(room)
    }

    /// The return is committed: the deputy becomes the process again.
    pub async fn become_process(&mut self, image: &Image) -> anyhow::Result<()> {
        for captured in &image.threads {
            if let Some(failed) = captured.failed_frame {
                self.force_segv(captured.tid, failed).await?;
            }
            let (is_leader, mut script) = (captured.tid == image.threads[0].tid, Script::default());
            if is_leader {
                self.past_moves.timer_delays = Delays::of(&image.state.cpu_timers);
                process::restore(&mut script, &image.state);
                guard_regions::restore(&mut script, image);
                memory::fill_locked(&mut script, image);
            }
            self.note_lack_of_empty_stack(captured, &mut script)?;
            let thread = self.thread(captured.tid)?;
            captured.rseq.inspect(|rseq| thread::register_rseq(&mut script, *rseq));
            thread::restore(&thread.tracee, captured, script).await?;
            thread.tracee.hold_at_exit(false);
            let unbegun = Interrupted::unbegun(CallName::before(&captured.registers));
            let wait = captured.wait.map(|wait| Interrupted { deadline_ns: wait.deadline_ns, ..unbegun });
            let wait = wait.or(thread.take_over_wait(captured));
            let saved_call = thread.slot.as_mut().and_then(|slot| slot.saved_call.take());
            let rest = saved_call.map(|rest| rest.give(&thread.tracee)).transpose()?.flatten();
            // Home has not begun a wait that the body brings. The time that it knows is then an earlier call's.
            thread.entry.began_ns = thread.entry.began_ns.filter(|_| rest.is_some());
            thread.interrupted = rest.or(wait);
        }
        self.detach().await?;
        self.filters = self.filters.inherited();
        Ok(())
    }

    /// Drops every page but the arguments. Files stay mapped, as `lsof` expects and as a return needs.
    pub async fn empty(&self, image: &Image) -> anyhow::Result<()> {
        let mut script = Script::default();
        self.add_emptying(&mut script, image)?;
        for mapping in &image.mappings {
            let (protection, [start, len]) = (memory::beside_body(mapping).protection, span(&mapping.range));
            if protection != mapping.protection {
                // The body has run on, and may have unmapped it.
                script.attempt(libc::SYS_mprotect, &[start, len, protection as u64]);
            }
        }
        script.run(&self.any_thread()?).await?;
        Ok(())
    }

    fn add_emptying(&self, script: &mut Script, image: &Image) -> anyhow::Result<()> {
        let deputy = self.role.deputy().context("no deputy")?;
        let files = image
            .mappings
            .iter()
            .filter(|mapping| mapping.backing != Backing::Anonymous)
            .map(|mapping| mapping.range.clone());
        memory::unmap_all_but(script, files.clone().chain([deputy.vdso.clone(), deputy.arguments.clone()]));
        let locked: Vec<_> =
            image.mappings.iter().filter(|it| it.traits.contains(&Trait::Locked)).map(|it| it.range.start).collect();
        // No fault would bring back the pages of a ring.
        for range in files.filter(|range| !overlaps(range, &deputy.vdso) && !self.program.portals.is_ring_at(range)) {
            let is_locked = locked.contains(&range.start);
            let advice = if is_locked { libc::MADV_DONTNEED_LOCKED } else { libc::MADV_DONTNEED };
            script.attempt(libc::SYS_madvise, &[range.start, range.end - range.start, advice as u64]);
        }
        image.mappings.iter().for_each(|mapping| memory::take_back_advice(script, mapping, &deputy.arguments));
        Ok(())
    }

    fn give_slot(&mut self, tid: Pid, script: &mut Script) -> anyhow::Result<()> {
        let mut taken: Vec<_> =
            self.threads.values().filter_map(|thread| Some(thread.slot.as_ref()?.mailbox.number())).collect();
        taken.sort_unstable();
        let number =
            (0..MAX_THREADS).find(|number| taken.binary_search(number).is_err()).context(super::TOO_MANY_THREADS)?;
        let slot = Slot::new(self.role.deputy().context("no deputy")?.segment.mailbox(number));
        slot.map_scratch(script);
        self.thread(tid)?.slot = Some(Box::new(slot));
        Ok(())
    }

    /// What its interrupted calls have read so far.
    fn received_bytes(&self) -> io::Result<u64> {
        let received = |thread: &crate::process::thread::Thread| {
            let Some(interrupted) = thread.interrupted else { return Ok(0) };
            let registers = thread.tracee.registers()?;
            Ok(Transfer::new(&thread.tracee, registers.rax, registers.args()).received_bytes(interrupted.done))
        };
        self.threads.values().map(received).sum()
    }

    /// An interrupted wait on a private futex goes on in the body. Any other interrupted call goes on in the deputy.
    fn wait_to_carry(&mut self, tid: Pid, mappings: &[Mapping]) -> anyhow::Result<Option<Wait>> {
        let thread = self.thread(tid)?;
        let (Some(interrupted), registers) = (thread.interrupted, thread.tracee.registers()?) else { return Ok(None) };
        match table::route(registers.rax, &registers.args()) {
            Route::Deputy(_) => Ok(None),
            route if registers.rax == libc::SYS_futex as u64 && sharing::has_futex(mappings, route, registers.rdi) => {
                Ok(None)
            }
            Route::Body | Route::Runner(Duty::Futex) if registers.rax == libc::SYS_futex as u64 => {
                Ok(Some(Wait { deadline_ns: interrupted.deadline_ns }))
            }
            _ => bail!("it is in the middle of {}", table::name(registers.rax)),
        }
    }

    /// The regions are neighbours with the same thing behind them, as the parts of a library are.
    async fn describe(&mut self, regions: &[Region]) -> anyhow::Result<Vec<Mapping>> {
        regions.iter().try_for_each(obstacles::mapping)?;
        if regions[0].shared && regions[0].name == portals::RING {
            let rights = Rights { protection: regions[0].protection, may_write: regions[0].has_flag("mw") };
            return Ok(vec![memory::describe(&regions[0], Backing::Shared(rights))]);
        }
        // A System V segment's inode is its ID, which may be 0.
        let is_anonymous = regions[0].inode == 0 && !regions[0].shared;
        let parts = regions.iter().map(|region| region.range.clone()).collect();
        let backing =
            if is_anonymous { Backing::Anonymous } else { self.backing_of(self.pid, &regions[0], parts).await? };
        for region in regions.iter().filter(|_| !is_anonymous) {
            self.check_part(self.pid, region, &region.range).await?;
        }
        let describe = |region: &Region| match backing {
            Backing::File { file, shared, .. } => {
                memory::describe(region, Backing::File { file, offset: region.offset, shared })
            }
            _ => memory::describe(region, backing),
        };
        Ok(regions.iter().map(describe).collect())
    }

    /// A body gets a redirected copy of the vDSO's code. It may not read the data pages, which only home keeps current.
    async fn vdso_stand_in(&self, thread: &Tracee) -> anyhow::Result<(Vec<Mapping>, Vdso, u64)> {
        let mut regions = maps::list(thread.live_tid()?)?;
        ensure!(!regions.iter().any(|region| overlaps(&region.range, &ZONE)), obstacles::ZONE_TAKEN);
        regions.retain(|region| region.name == "[vdso]" || region.name.starts_with("[vvar"));
        let (code, mut bytes) = read_vdso(thread, &regions)?;
        ensure!(regions.is_sorted_by(|one, next| one.range.end == next.range.start), "it has rearranged its vDSO");
        let site = code + vdso::call_site(&bytes).context(NO_VDSO)?;
        // It may have been forked while a resumed call had its arguments in the padding.
        if let Some(len) = vdso::used_len(&bytes) {
            bytes[len..].fill(0);
        }
        let entries = vdso::redirect(&mut bytes).context(NO_VDSO)?;
        let file = self.job.files.invent(&bytes)?;
        let stand_in = |region: &Region| Mapping {
            range: region.range.clone(),
            protection: if region.range.start == code { region.protection } else { libc::PROT_NONE },
            backing: Backing::File { file, offset: 0, shared: false },
            traits: Vec::new(),
        };
        let range = regions[0].range.start..regions[regions.len() - 1].range.end;
        Ok((regions.iter().map(stand_in).collect(), Vdso { range, code, entries }, site))
    }
}

pub const USES_TILES: &str = "it uses the AMX registers";
const NO_VDSO: &str = "it has no usable vDSO";

/// A `syscall` instruction in a process that has no stub.
pub fn call_site(thread: &Tracee) -> anyhow::Result<u64> {
    static USUAL_OFFSET: OnceLock<u64> = OnceLock::new();
    let tid = thread.live_tid()?;
    // The process may have moved its vDSO, or put something else there.
    let is_usable = |site: &u64| {
        let region = thread.regions().ok().and_then(|regions| regions.at(*site));
        region.is_some_and(|it| it.inode == 0 && it.protection == libc::PROT_READ | libc::PROT_EXEC)
            && thread.peek(*site, 2).is_ok_and(|bytes| vdso::call_site(&bytes).is_some())
    };
    let usual = USUAL_OFFSET.get().and_then(|it| procfs::auxiliary_value(tid, libc::AT_SYSINFO_EHDR)?.checked_add(*it));
    if let Some(site) = usual.filter(is_usable) {
        return Ok(site);
    }
    let (code, bytes) = read_vdso(thread, &maps::list(tid)?)?;
    let offset = vdso::call_site(&bytes).context(NO_VDSO)?;
    let _ = USUAL_OFFSET.set(offset);
    Ok(code + offset)
}

fn read_vdso(thread: &Tracee, regions: &[Region]) -> anyhow::Result<(u64, Vec<u8>)> {
    let [start, len] = span(&regions.iter().find(|region| region.name == "[vdso]").context(NO_VDSO)?.range);
    Ok((start, thread.read(start, len.min(16 * PAGE) as usize)?))
}

pub fn limits(thread: &Tracee, wants_tiles: bool) -> io::Result<Limits> {
    let resources = [libc::RLIMIT_STACK, libc::RLIMIT_DATA, libc::RLIMIT_AS];
    let [stack, data, address_space] = procfs::limits(thread.live_tid()?, resources)?.map(|limit| limit.soft);
    let Policy { largest_bytes, map_count, .. } = Policy::read();
    Ok(Limits {
        stack,
        data,
        address_space,
        largest_bytes,
        map_count,
        wants_tiles,
        has_guard_regions: maps::has_guard_regions(),
    })
}

async fn start_serving(thread: &Tracee, slot: &Slot, script: Script) -> io::Result<()> {
    script.run(thread).await?;
    thread.hold_at_exit(true);
    slot.reset(thread)
}

/// Lets a thread finish the vDSO function that it is in, which it could not do on a host.
async fn step_out_of(thread: &Tracee, Vdso { range: vdso, code, entries }: &Vdso) -> anyhow::Result<()> {
    const BUSY: &str = "it is reading the clock";
    let rip = thread.registers()?.rip;
    if !vdso.contains(&rip) || entries.iter().any(|entry| code + entry == rip) {
        return Ok(());
    }
    // A step ends in a SIGTRAP, and the kernel resets that signal's action if it is blocked or ignored.
    let (trap, status) = (signal_bit(libc::SIGTRAP), Fields::of(thread.tid(), "status")?);
    ensure!(["SigIgn", "SigPnd", "ShdPnd"].iter().all(|set| status.number(set, 16) & trap == 0), BUSY);
    let (mask, mut passed) = (thread.mask()?, 0);
    thread.set_mask(!trap)?;
    for steps in 0.. {
        thread.step(std::mem::take(&mut passed))?;
        match thread.stop().await? {
            Status::Signal(libc::SIGTRAP) if steps > MOST_STEPS || !vdso.contains(&thread.registers()?.rip) => {
                break;
            }
            // It asks for CPU time, and the answer would go uncorrected here.
            Status::Seccomp => {
                let registers = thread.registers()?;
                thread.set_registers(registers.before_call(registers.orig_rax))?;
                break;
            }
            Status::Signal(signal) if signal != libc::SIGTRAP => passed = signal,
            _ => {}
        }
    }
    thread.set_mask(mask)?;
    let registers = thread.registers()?;
    thread.set_registers(registers.outside_call())?;
    ensure!(!vdso.contains(&registers.rip), BUSY);
    Ok(())
}
