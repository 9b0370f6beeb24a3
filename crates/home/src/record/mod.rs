//! The part of a process that the rest of the keeper can see and write to: where it is, what it has used, and its inbox.

mod accounts;
mod arguments;
mod broadcast;
mod children;
mod lineage;
pub mod memory_files;
mod sample;
mod table;
pub mod timeline;

use crate::link::StoredPages;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use roam_abi::filter::LARGE_READ_BYTES;
use roam_os::clock::{self, Cpu};
use roam_os::locked::Locked;
use roam_os::procfs::{self, Stat};
use roam_os::tracee::Wakeup;
use roam_protocol::job_file::Invocation;
use roam_protocol::link::{News, Report};
use roam_protocol::listing::MoveRow;
use roam_protocol::migrate::{Copies, Place};
use roam_protocol::timeline::Doing;
use roam_protocol::usage::Usage;
use roam_protocol::{Epoch, NodeId, Pid};
use tokio::sync::{Mutex, oneshot};

pub use self::accounts::Accounts;
pub use self::broadcast::Broadcast;
use self::children::Children;
pub use self::children::Legacy;
use self::lineage::Lineage;
use self::sample::Sampler;
pub use self::table::Processes;
use self::timeline::{ProcessTimeline, Standing};
use crate::calls::arrears::{Arrears, Owed};
use crate::calls::descriptor_limit::DescriptorLimit;
use crate::calls::direct::Loan;
use crate::calls::tally::Tally;
use crate::fscache::Reading;
use crate::link::{RemoteBody, ReservedHost};
use crate::trace::spare::Spare;

pub struct Record {
    pub pid: Pid,
    pub parent: Option<Pid>,
    pub lineage: Lineage,
    /// Who will wait for it: its parent, or whoever has adopted it.
    pub reaper: Locked<Option<Pid>>,
    pub wakeup: Wakeup,
    pub inbox: Locked<VecDeque<Mail>>,
    arrears: Locked<Arrears>,
    /// Where it lives, and any move under way. Only its own task changes this.
    pub copies: Locked<Copies<Arc<RemoteBody>>>,
    pub hold: Locked<Option<Hold>>,
    /// Its hold is lifted for a moment, which is not worth showing.
    pub has_turn: Locked<bool>,
    pub facts: Locked<Facts>,
    /// `Watches::writes` from before its task last looked for stale copies.
    pub known_writes: Locked<u64>,
    pub descriptor_limit: Arc<DescriptorLimit>,
    /// By bodies that are over, and by writer threads.
    pub used_away: Locked<Usage>,
    /// The most memory that its bodies have reported since its latest image.
    pub peak_bytes: Locked<u64>,
    /// The most data of one call or reply since its body's last report. A replay's runner has that beside the body.
    pub carried_bytes: Locked<u64>,
    /// Where the pages of its latest image are, if hosts keep them.
    pub stored: Locked<Weak<StoredPages>>,
    pub children: Locked<Children>,
    /// See `calls` for the present count.
    pub tally: Locked<Tally>,
    pub reading: Locked<Reading>,
    pub timeline: Locked<ProcessTimeline>,
    /// Only while it is a deputy. Locked while the thread comes or goes, which another process's task may ask for.
    pub spare: Mutex<Option<Spare>>,
    sampler: Sampler,
    /// The folder and arguments with which its program began.
    invocation: parking_lot::Mutex<Invocation>,
    /// A read of its arguments that has not ended.
    slow_arguments: parking_lot::Mutex<Option<mpsc::Receiver<procfs::Arguments>>>,
}

/// Why a runnable process is kept from running.
#[derive(Clone, Copy, PartialEq)]
pub enum Hold {
    /// Until the scheduler has room for it. At home its threads sleep, and away its runner keeps them parked.
    ForRoom,
    /// Until the move that its job's options ask for. Away it runs on, but its calls wait.
    ForMove,
}

pub enum Mail {
    News(Epoch, News),
    Move(MoveOrder),
    /// Deferred calls have come. They are kept apart, since a move needs them while mail waits.
    Owed,
    /// Another process has changed its resource limits.
    Limited,
    /// The first of the job's processes has left home, or has become a subreaper. The others need a filter for that.
    Spread,
    /// The job's policy has changed its mind on whether the process is held.
    Holding,
    /// This thread's call has been granted room in the job's budget.
    Room(Pid),
    /// This thread's write may keep only so many of its bytes at home.
    CutWrite(Pid, u64),
    /// It, or this vfork child of its own, waits in the kernel although it has this fatal signal.
    Stuck(Pid, i32),
    /// This child of its own is about to be killed in place of this signal.
    Doomed(Pid, i32),
    /// The search for a host on which to replay it has ended.
    Replay(anyhow::Result<ReservedHost>),
    /// The body of its replay has waited for memory for too long.
    ReplayLacksRoom(Epoch),
    /// The copies of this later image have been made.
    Stored(Epoch, anyhow::Result<StoredPages>),
}

pub struct MoveOrder {
    /// `None` for home. An error is the refusal that came instead.
    pub to: anyhow::Result<Option<ReservedHost>>,
    pub reason: String,
    /// The user who is waiting for the outcome.
    pub asker: Option<oneshot::Sender<Result<MoveRow, String>>>,
}

impl MoveOrder {
    pub const BY_USER: &str = "its user moved it";
    pub const FOR_SHUTDOWN: &str = "its host was shutting down";
}

#[derive(Default)]
pub struct Facts {
    pub moves: u64,
    /// Why it has been lost with its host.
    pub lost: Option<String>,
    /// Why it is being replayed.
    pub recovering: Option<String>,
    /// The last of the body that was lost. Those of its replay are of the past.
    pub report_at_loss: Report,
    /// A child was lost with its host, and this process's task has yet to hear of that.
    pub has_lost_child: bool,
    /// It has asked to adopt orphans.
    pub is_subreaper: bool,
    /// The keeper sees each of its waits, so a zombie that has gone unseen was reaped by another.
    pub shows_waits: bool,
    /// Why it is where it is, as a clause.
    pub why: Option<String>,
    /// Why it must stay at home until its next exec.
    pub pinned: Option<String>,
    /// How often it has had to come home since its last exec, and the latest reason.
    pub recalls: u64,
    pub last_recall: Option<String>,
    /// Why another process needs it at home until its next exec.
    pub needed_at_home: Option<String>,
    /// When it stops waiting for room there. The process that waits for it may be the one that has that memory.
    pub due_at_home: Option<Instant>,
    /// Its opens at home since its last exec that no host could have answered.
    pub opens_for_home: u64,
    /// The signals that it has waited for with `sigtimedwait` since its last exec.
    pub awaited_signals: u64,
    /// Those that the job has sent to one of its threads since then, with the details of a signal for the whole process.
    pub aimed_signals: u64,
    /// A signal from the job that is going to end it, and until when a later one waits for that.
    pub doom: Option<(i32, Instant)>,
    /// The children that run in its memory. They have no record of their own until they exec.
    pub vfork_children: BTreeSet<Pid>,
    /// Its threads have been listed since its last exec, so it must have no spare one.
    pub lists_threads: bool,
    /// The threads that have been taken out of a wait, and are to go back into it.
    pub sleepers: Vec<Pid>,
    /// Those that the keeper has put to sleep.
    pub held: Vec<Pid>,
    /// The descriptors that its last body shared with no other process.
    pub unshared: Vec<i32>,
    /// Its action for SIGCHLD has `SA_NOCLDWAIT`, which /proc does not show.
    pub wants_no_zombies: bool,
    /// The most of its counters that anybody may have been shown while it was away.
    pub shown: Usage,
    /// For each thread, what it had used away at the latest move, and the same as `shown`.
    pub threads_shown: HashMap<Pid, (Usage, Usage)>,
}

impl Facts {
    pub fn forget_program(&mut self) {
        self.lists_threads = false;
        (self.why, self.pinned, self.needed_at_home, self.recalls, self.last_recall) = Default::default();
        (self.awaited_signals, self.aimed_signals) = (0, 0);
        (self.wants_no_zombies, self.due_at_home) = (false, None);
        self.opens_for_home = 0;
    }

    /// Returns what is to be shown.
    pub fn note_shown(&mut self, usage: Usage) -> Usage {
        self.shown = self.shown.at_least(usage);
        self.shown
    }

    /// Why it cannot leave home before its next exec.
    pub fn pin(&self) -> Option<&String> {
        self.pinned.as_ref().or(self.needed_at_home.as_ref())
    }
}

impl Record {
    fn new(pid: Pid, parent: Option<Pid>, lineage: Lineage) -> Self {
        let (wakeup, inbox, hold, facts, used_away, children, tally, reading, timeline, sampler) = Default::default();
        let (spare, invocation, slow_arguments) = Default::default();
        let (copies, has_turn, peak_bytes) = (Copies::new(Place::Home).into(), Locked::new(false), Locked::new(0));
        Self {
            pid,
            parent,
            lineage,
            reaper: Locked::new(parent),
            wakeup,
            inbox,
            arrears: Locked::default(),
            known_writes: Locked::default(),
            descriptor_limit: Arc::default(),
            copies,
            hold,
            has_turn,
            facts,
            used_away,
            peak_bytes,
            carried_bytes: Locked::default(),
            stored: Locked::default(),
            children,
            tally,
            reading,
            timeline,
            spare,
            sampler,
            invocation,
            slow_arguments,
        }
    }

    /// Smaller ones fit in any host's slack.
    pub fn note_carried(&self, bytes: u64) {
        if bytes > LARGE_READ_BYTES {
            self.carried_bytes.update(|most| most.max(bytes));
        }
    }

    pub fn post(&self, mail: Mail) {
        self.inbox.borrow_mut().push_back(mail);
        // No later call may overtake it. No loan begins once it is in the inbox.
        self.live().inspect(|body| body.host.direct.close(body.epoch));
        self.wakeup.notify_one();
    }

    /// From its live body. `None` stands for a malformed queue.
    pub fn owe(&self, epoch: Epoch, owed: Option<Owed>) {
        let added = owed.and_then(|owed| self.arrears.borrow_mut().add(owed));
        let failure = || Mail::News(epoch, News::Died("its host has deferred calls that cannot be made".to_owned()));
        self.post(added.map_or_else(failure, |()| Mail::Owed));
    }

    /// Whether its deputy has deferred calls to make.
    pub fn is_behind(&self) -> bool {
        !self.arrears.borrow().is_empty()
    }

    pub fn first_owed(&self) -> Option<Arc<Owed>> {
        self.arrears.borrow().first()
    }

    pub fn note_caught_up(&self) {
        self.arrears.borrow_mut().remove_first();
    }

    /// Returns false if the calls that have come by now are not made in time.
    pub async fn await_catching_up(&self, patience: Duration) -> bool {
        let (last, deadline) = (self.arrears.borrow().last(), Instant::now() + patience);
        while last.strong_count() > 0 && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        last.strong_count() == 0
    }

    pub async fn dismiss_spare(&self) -> std::io::Result<()> {
        let mut place = self.spare.lock().await;
        let Some(spare) = place.take() else { return Ok(()) };
        spare.dismiss().await
    }

    /// The body that lives, unless it is at home.
    pub fn live(&self) -> Option<Arc<RemoteBody>> {
        self.copies.borrow().live().cloned()
    }

    /// The body that a move is making.
    pub fn next(&self) -> Option<Arc<RemoteBody>> {
        self.copies.borrow().next().cloned()
    }

    pub fn is_live(&self, epoch: Epoch) -> bool {
        self.copies.borrow().is_live(epoch)
    }

    pub fn is_away(&self) -> bool {
        self.copies.borrow().live().is_some()
    }

    pub fn is_moving(&self) -> bool {
        self.copies.borrow().moving().is_some()
    }

    pub fn is_recovering(&self) -> bool {
        self.facts.borrow().recovering.is_some()
    }

    /// Whether home waits for its host to come back from an outage.
    pub fn is_cut_off(&self) -> bool {
        self.live().is_some_and(|body| body.host.is_silent())
    }

    pub fn is_lost(&self) -> bool {
        self.facts.borrow().lost.is_some()
    }

    pub fn host(&self) -> Option<NodeId> {
        self.live().map(|body| body.node().clone())
    }

    /// Whether the keeper is to keep its threads, or its calls, from going on.
    pub fn is_held_here(&self) -> bool {
        self.hold.get().is_some() && !self.is_held_away()
    }

    /// Whether its runner is to keep it parked.
    pub fn is_held_away(&self) -> bool {
        self.hold.get() == Some(Hold::ForRoom) && self.is_away()
    }

    pub fn doing(&self) -> Doing {
        match self.hold.get() {
            _ if self.is_moving() => Doing::Moving,
            _ if self.is_recovering() || self.is_cut_off() => Doing::Recovering,
            Some(Hold::ForMove) if self.is_away() => Doing::Running,
            Some(_) => Doing::Held,
            None if self.has_turn.get() => Doing::Held,
            None => Doing::Running,
        }
    }

    pub fn standing(&self) -> Standing {
        (self.doing(), self.copies.borrow().live().map(|body| body.epoch))
    }

    /// All the use that the home kernel has not seen.
    pub fn away(&self) -> Usage {
        self.used_away.get() + self.live().map(|body| body.used(None)).unwrap_or_default()
    }

    pub fn add_used_away(&self, usage: Usage) {
        self.used_away.update(|before| before + usage);
    }

    pub fn is_runnable(&self) -> bool {
        match self.live() {
            Some(body) => body.report.get().runnable > 0,
            None => Stat::of_thread(self.pid.0).is_ok_and(|stat| self.is_runnable_at_home(&stat)),
        }
    }

    pub fn is_runnable_at_home(&self, stat: &Stat) -> bool {
        procfs::threads_in(&['R', 't'], self.pid.0, stat) > 0
    }

    /// The last reading, once it has been reaped.
    pub fn cpu_ns_at_home(&self) -> u64 {
        let last = &self.sampler.cpu_ns_at_home;
        last.set(clock::process_cpu_ns(self.pid.0, Cpu::Total).unwrap_or(last.get()));
        last.get()
    }

    /// Wherever it was spent.
    pub fn cpu_ns(&self) -> u64 {
        self.cpu_ns_at_home().saturating_add(self.away().cpu_ns)
    }

    pub fn resident_bytes(&self) -> u64 {
        match self.live() {
            Some(body) => body.report.get().resident_bytes,
            None => Stat::of_thread(self.pid.0).map_or(0, |stat| stat.resident_bytes()),
        }
    }

    pub fn calls(&self) -> Tally {
        self.of_loan(|loan| loan.tally).unwrap_or(self.tally.get())
    }

    /// What has not been added to `used_away` yet.
    pub fn written_directly(&self) -> Usage {
        self.of_loan(|loan| loan.written()).unwrap_or_default()
    }

    fn of_loan<T>(&self, question: impl FnOnce(&mut Loan) -> T) -> Option<T> {
        self.live().and_then(|body| body.host.direct.with_loan(body.epoch, question))
    }
}
