//! What `stat` and `access` have told a process since its image. Like its `inputs`, that is owed to it once it is rewound: each
//! question must get the same answers again, in their order and as often.
//!
//! A file that has gone may be a flag that comes back. So the process may go on asking for it, but have no effect meanwhile.

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use roam_abi::table::exact::PlainFile;
use roam_abi::table::{self, Arg};

use super::inputs::MOST_PATHS;
use crate::files::mapped::Identity;

/// One more is an effect. So many take some 25 MB.
const MOST_FINDINGS: usize = 1 << 16;
/// A question that is repeated for so long is a wait. Libraries ask twice or three times in a row for a single answer.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Question {
    pub path: PathBuf,
    nr: u64,
    flags: [u32; 6],
}

/// The length of a plain file that has any, and when that was written. Of all else, only that it is there.
#[derive(Clone, Copy, PartialEq)]
pub struct Finding(Option<(u64, (u64, u32))>);

#[derive(Default)]
pub struct Findings {
    answers: HashMap<Question, Answers>,
    count: usize,
    /// When the process last opened or read a file, by which others can see how far it has got.
    last_step: Option<Instant>,
}

struct Answers {
    runs: Runs,
    /// How often it has been asked since the process's last step, and the first and the latest time of that.
    repeats: (u64, Instant, Instant),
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
    pub fn new(path: PathBuf, nr: u64, args: &[u64; 6]) -> Self {
        let shape = table::shape(nr, args).unwrap_or_default();
        let flag = |at: usize| if matches!(shape.get(at), Some(Arg::Int)) { args[at] as u32 } else { 0 };
        Self { path, nr, flags: std::array::from_fn(flag) }
    }
}

impl Finding {
    pub fn of(file: Option<&PlainFile>) -> Self {
        Self(file.filter(|file| file.len > 0).map(|file| (file.len, file.modified)))
    }
}

impl Findings {
    pub fn note_step(&mut self) {
        self.last_step = Some(Instant::now());
    }

    /// Returns false if there is no room to remember it.
    pub fn add(&mut self, question: &Question, finding: Finding) -> bool {
        let now = Instant::now();
        let new = || Answers { runs: Runs::with_capacity(1), repeats: (0, now, now) };
        let Answers { runs, repeats } = self.answers.entry(question.clone()).or_insert_with(new);
        *repeats = if self.last_step >= Some(repeats.1) { (1, now, now) } else { (repeats.0 + 1, repeats.1, now) };
        match runs.back_mut() {
            Some((last, times)) if *last == finding => *times += 1,
            _ => {
                runs.push_back((finding, 1));
                self.count += 1;
            }
        }
        self.count <= MOST_FINDINGS
    }

    /// They come before what an earlier run had found, and this one had not got to. A wait that was still going on is not owed,
    /// since nothing that anybody could see has followed from its answers.
    pub fn owe(self, mut earlier: OwedFindings) -> OwedFindings {
        if earlier.is_empty() {
            earlier.waived.clear();
        }
        for (question, Answers { mut runs, repeats: (mut repeats, first, latest) }) in self.answers {
            let is_wait = self.last_step < Some(first) && latest - first >= SHORTEST_WAIT;
            while let Some((finding, times)) = (is_wait && repeats > 0).then(|| runs.pop_back()).flatten() {
                runs.extend((times > repeats).then(|| (finding, times - repeats)));
                repeats = repeats.saturating_sub(times);
            }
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
    pub fn settle(&mut self, question: &Question, file: Option<&PlainFile>) -> bool {
        let Some(runs) = self.answers.get_mut(question) else { return true };
        let is_waived = file.is_some_and(|it| self.waived.contains(&Identity { device: it.device, inode: it.inode }));
        let (before, times) = runs.pop_front().expect("none is left empty");
        if times > 1 {
            runs.push_front((before, times - 1));
        } else if runs.is_empty() {
            self.answers.remove(question);
            self.missed.remove(question);
        }
        is_waived || before == Finding::of(file)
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
