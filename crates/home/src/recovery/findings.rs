//! What `stat` and `access` have told a process since its image. Like its `inputs`, that is owed to it once it is rewound: each
//! question must get the same answers again, in their order and as often.
//!
//! A file that has gone may be a flag that comes back. So the process may go on asking for it, but have no effect meanwhile.
//!
//! A thread that misses a file may be waiting for it. So a miss is owed only once that thread has *gone on*, by opening a
//! new input or starting a thread. If it then misses the file and opens that input again, the open was part of its wait,
//! provided that it also opens again each input to which it has gone on since.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::OsString;
use std::hash::{Hash, Hasher};
use std::path::{Path, PathBuf};

use roam_abi::table::exact::Status;
use roam_abi::table::{self, Arg};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;

use super::inputs::{MOST_PATHS, Part, start_of, text_at};
use crate::files::mapped::Identity;

/// One more is an effect. So many take some 40 MB.
const MOST_FINDINGS: usize = 1 << 16;
/// In one round of a wait, of the opens that follow a miss.
const MOST_OPENS: usize = 32;

/// Two are the same even if the file or the folder that they start from has been renamed in between.
#[derive(Clone, Eq)]
pub struct Question {
    /// From the root, by the names of the moment.
    pub path: PathBuf,
    wording: Wording,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Wording {
    start: Option<Identity>,
    text: OsString,
    nr: u64,
    flags: [u32; 6],
}

#[derive(Clone, Copy, PartialEq)]
pub enum Finding {
    Nothing,
    /// Not every call tells a status.
    File(Option<Status>),
}

#[derive(Default)]
pub struct Findings {
    answers: HashMap<Question, Runs>,
    /// What each thread has missed since it last went on, and how often.
    misses: HashMap<Pid, Misses>,
    /// Those from which each has lately gone on to an input, the latest first.
    passed: HashMap<Pid, VecDeque<Passage>>,
    count: usize,
}

type Misses = HashMap<Question, u64>;

struct Passage {
    input: Identity,
    misses: Misses,
    is_repeated: bool,
}

/// Each with how often it was given in a row.
type Runs = VecDeque<(Finding, u64)>;

#[derive(Clone, Default)]
pub struct OwedFindings {
    answers: HashMap<Question, Runs>,
    /// Those for which the second run has found nothing, and has yet to get all answers.
    missed: HashSet<Question>,
    /// The files that the process has changed or renamed itself, each with the most that it has changed.
    waived: HashMap<Identity, Part>,
}

impl Question {
    /// For a call about one path, or else about its first argument.
    pub fn of(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Option<Self> {
        let shape = table::shape(nr, args).unwrap_or_default();
        let text = shape.iter().position(|arg| matches!(arg, Arg::Path)).and_then(|at| text_at(thread, args[at]));
        let text = PathBuf::from(text.unwrap_or_default());
        let (start, path) = if text.is_absolute() {
            (None, text.clone())
        } else {
            let (task, link) =
                (thread.task().ok()?, start_of(args, matches!(shape.first(), Some(Arg::Fd)).then_some(0)));
            (task.follow(&link).and_then(Identity::of).ok(), task.read_link(&link).ok()?.join(&text))
        };
        let flag = |at: usize| if matches!(shape.get(at), Some(Arg::Int)) { args[at] as u32 } else { 0 };
        let text = if start.is_some() { text } else { path.clone() }.into();
        Some(Self { path, wording: Wording { start, text, nr, flags: std::array::from_fn(flag) } })
    }
}

impl PartialEq for Question {
    fn eq(&self, other: &Self) -> bool {
        self.wording == other.wording
    }
}

impl Hash for Question {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.wording.hash(state);
    }
}

impl Findings {
    pub fn is_too_many(&self) -> bool {
        self.count > MOST_FINDINGS
    }

    pub fn add(&mut self, question: &Question, finding: Finding, times: u64) {
        let runs = self.answers.entry(question.clone()).or_insert_with(|| Runs::with_capacity(1));
        match runs.back_mut() {
            Some((last, before)) if *last == finding => *before += times,
            _ => {
                runs.push_back((finding, times));
                self.count += 1;
            }
        }
    }

    pub fn note_miss(&mut self, tid: Pid, question: &Question) {
        let times = self.misses.entry(tid).or_default().entry(question.clone()).or_default();
        self.count += usize::from(*times == 0);
        *times += 1;
    }

    /// Some thread has found the file. So it was made before any of them goes on.
    pub fn end_wait(&mut self, question: &Question) {
        self.count -= self.misses.values_mut().filter_map(|misses| misses.remove(question)).count();
    }

    /// To this input, or else to a new thread.
    pub fn go_on(&mut self, tid: Pid, input: Option<Identity>) {
        let Some(misses) = self.misses.remove(&tid) else { return };
        self.count -= misses.len();
        misses.iter().for_each(|(question, times)| self.add(question, Finding::Nothing, *times));
        if let Some(input) = input {
            let passed = self.passed.entry(tid).or_default();
            passed.push_front(Passage { input, misses, is_repeated: false });
            passed.truncate(MOST_OPENS);
        }
    }

    /// The thread has opened an input that is not new.
    pub fn come_round(&mut self, tid: Pid, input: Identity) {
        let (Some(again), Some(passed)) = (self.misses.get_mut(&tid), self.passed.get_mut(&tid)) else { return };
        let Some(passage) = passed.iter_mut().find(|passage| passage.input == input) else { return };
        passage.misses.retain(|question, _| again.contains_key(question));
        passage.is_repeated = true;
        let round = passed.iter().take_while(|passage| passage.is_repeated).count();
        for (question, times) in passed.drain(..round).flat_map(|passage| passage.misses) {
            let (Some(unowed), Some(runs)) = (again.get_mut(&question), self.answers.get_mut(&question)) else {
                continue;
            };
            let Some((Finding::Nothing, owed)) = runs.back_mut() else { continue };
            let times = times.min(*owed);
            (*owed, *unowed) = (*owed - times, *unowed + times);
            if *owed == 0 {
                runs.pop_back();
                self.count -= 1;
            }
        }
    }

    /// They come before what an earlier run had found, and this one had not got to.
    pub fn owe(self, mut earlier: OwedFindings) -> OwedFindings {
        if earlier.is_empty() {
            earlier.waived.clear();
        }
        for (question, mut runs) in self.answers {
            runs.extend(earlier.answers.remove(&question).unwrap_or_default());
            earlier.answers.extend((!runs.is_empty()).then_some((question, runs)));
        }
        earlier
    }
}

impl OwedFindings {
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.answers.keys().map(|question| &question.path)
    }

    /// While there is one, the process must have no effect.
    pub fn missed(&self) -> Option<PathBuf> {
        self.missed.iter().next().map(|question| question.path.clone())
    }

    /// The second run has found nothing. Returns whether that was owed to it.
    pub fn settle_miss(&mut self, question: &Question) -> bool {
        match self.answers.get(question).and_then(Runs::front) {
            Some((Finding::Nothing, _)) => return self.take(question).is_some(),
            Some(_) => _ = self.missed.insert(question.clone()),
            None => {}
        }
        false
    }

    /// The second run has found a file. Returns false if the first had found something else.
    pub fn settle(&mut self, question: &Question, status: Option<Status>) -> bool {
        let Some(before) = self.take(question) else { return true };
        let waived = |now: Status| Some((now, *self.waived.get(&Identity { device: now.device, inode: now.inode })?));
        match (before, status.and_then(waived)) {
            (Finding::File(Some(before)), Some((now, Part::Rights))) => before.without_rights() == now.without_rights(),
            (Finding::File(Some(before)), Some((now, Part::Times))) => before.without_times() == now.without_times(),
            (Finding::File(Some(before)), Some((now, Part::Attributes))) => {
                before.without_times().without_rights() == now.without_times().without_rights()
            }
            (_, Some((_, Part::Bytes))) => true,
            _ => before == Finding::File(status),
        }
    }

    fn take(&mut self, question: &Question) -> Option<Finding> {
        let runs = self.answers.get_mut(question)?;
        let (before, times) = runs.pop_front()?;
        if times > 1 {
            runs.push_front((before, times - 1));
        } else if runs.is_empty() {
            self.answers.remove(question);
            self.missed.remove(question);
        }
        Some(before)
    }

    pub fn waive(&mut self, file: Identity, part: Part) {
        if let Some(most) = self.waived.get_mut(&file) {
            *most = if part == *most { part } else { part.max(*most).max(Part::Attributes) };
        } else if !self.is_empty() && self.waived.len() < 2 * MOST_PATHS {
            self.waived.insert(file, part);
        }
    }

    /// The process may have made this file itself.
    pub fn waive_misses(&mut self, made: &Path) {
        self.answers.retain(|question, runs| {
            if question.path == made {
                runs.retain(|(finding, _)| *finding != Finding::Nothing);
            }
            !runs.is_empty()
        });
    }

    pub fn waive_under(&mut self, changed: &Path) {
        self.answers.retain(|question, _| !question.path.starts_with(changed));
    }
}
