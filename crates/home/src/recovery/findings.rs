//! What `stat` and `access` have told a process since its image. Like its `inputs`, that is owed to it once it is rewound: each
//! question must get the same answers again, in their order and as often.
//!
//! A file that has gone may be a flag that comes back. So the process may go on asking for it, but have no effect meanwhile.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::OsString;
use std::hash::{Hash, Hasher};
use std::path::{Path, PathBuf};

use roam_abi::table::exact::Status;
use roam_abi::table::{self, Arg};
use roam_os::tracee::Tracee;

use super::inputs::{MOST_PATHS, start_of, text_at};
use crate::files::mapped::Identity;

/// One more is an effect. So many take some 40 MB.
const MOST_FINDINGS: usize = 1 << 16;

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

/// `access` tells no status.
pub type Finding = Option<Status>;

#[derive(Default)]
pub struct Findings {
    answers: HashMap<Question, Runs>,
    count: usize,
}

/// Each with how often it was given in a row.
type Runs = VecDeque<(Finding, u64)>;

#[derive(Clone, Default)]
pub struct OwedFindings {
    answers: HashMap<Question, Runs>,
    /// Those for which the second run has found nothing, and has yet to get all answers.
    missed: HashSet<Question>,
    /// The files that the process has changed or renamed itself.
    waived: HashSet<Identity>,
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
    /// Returns false if there is no room to remember it.
    pub fn add(&mut self, question: &Question, finding: Finding) -> bool {
        let runs = self.answers.entry(question.clone()).or_insert_with(|| Runs::with_capacity(1));
        match runs.back_mut() {
            Some((last, times)) if *last == finding => *times += 1,
            _ => {
                runs.push_back((finding, 1));
                self.count += 1;
            }
        }
        self.count <= MOST_FINDINGS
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

    pub fn note_miss(&mut self, question: Question) {
        self.missed.extend(self.answers.contains_key(&question).then_some(question));
    }

    /// The second run has found something. Returns false if the first had found something else.
    pub fn settle(&mut self, question: &Question, finding: Finding) -> bool {
        let Some(runs) = self.answers.get_mut(question) else { return true };
        let is_waived =
            finding.is_some_and(|it| self.waived.contains(&Identity { device: it.device, inode: it.inode }));
        let (before, times) = runs.pop_front().expect("none is left empty");
        if times > 1 {
            runs.push_front((before, times - 1));
        } else if runs.is_empty() {
            self.answers.remove(question);
            self.missed.remove(question);
        }
        is_waived || before == finding
    }

    pub fn waive(&mut self, file: Identity) {
        if !self.is_empty() && self.waived.len() < MOST_PATHS {
            self.waived.insert(file);
        }
    }

    pub fn waive_under(&mut self, changed: &Path) {
        self.answers.retain(|question, _| !question.path.starts_with(changed));
    }
}
