//! The log from which a process is replayed when its host is lost (docs/recovery.md).
//!
//! It has two streams. The runner writes what the body did and was given, in the order in which that happened, and sends it
//! home ahead of each call. Home writes the orders that it sent. The runner's stream only marks where it took the next of
//! them, so that no reply crosses the link twice. For a replay, home puts each order in the place of its mark.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::access::Sequel;
use crate::fscache::CacheLease;
use crate::image::FileId;
use crate::link::{Order, Request};
use crate::marshal::Outputs;
use crate::sequence::SequenceCounter;
use crate::usage::Usage;
use crate::{Peer, Pid};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 16]);

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The thread sent home the request that has this digest.
    Call { tid: Pid, digest: Digest },
    /// The host itself gave the thread a value. `key` says what was asked, as far as the kind of value does not.
    Input { tid: Pid, key: u32, value: Value },
    /// The body used so many nanoseconds of CPU time since the last entry of this kind.
    Computed(u64),
    /// Every thread was waiting, for home or for another thread.
    Rested,
    /// The runner took the next order of home's stream.
    Mark,
    /// A later image has been taken just before this, and its threads' calls are numbered on from here.
    Resumed(Vec<(Pid, SequenceCounter)>),
    /// Only in a replay: what a mark stands for.
    Order(Box<Order>),
    /// Only in a replay, and before all else: a part of the memory with which the process left home.
    Pages { address: u64, bytes: ByteBuf },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Value {
    Nanoseconds(u64),
    Cycles(u64),
    Usage(Box<Usage>),
    /// A wait for a futex reached its timeout.
    TimedOut,
    /// A load from this address in shared memory found what the reply just before had told: an empty semaphore, or its scope.
    SparedLoad(u64),
    /// A call's result, and what it put into its one buffer.
    Filled {
        result: i64,
        bytes: ByteBuf,
    },
    /// A read of a cached file. For a replay, home reads the bytes again and makes it a `Filled`.
    Read {
        file: CacheLease,
        offset: u64,
        len: u64,
        digest: Digest,
    },
    /// An answer of home's that the runner had remembered, for the packet that has this digest.
    Repeated {
        digest: Digest,
        result: i64,
        outputs: Outputs,
    },
}

/// Entries of the runner's stream on their way home.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Entries {
    pub bytes: ByteBuf,
    /// How many of them are marks.
    pub marks: u32,
    /// How many are inputs for another thread than the input before.
    pub turns: u32,
    /// The cached files that they read.
    pub files: Vec<CacheLease>,
    /// The descriptors in which they seek, or read at an offset.
    pub jumped: Vec<i32>,
}

/// Drawn by home for one image.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ImageKey(pub [u8; 32]);

/// The pages of a later image, of which each holder has a copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct SealedPages {
    pub file: FileId,
    pub key: ImageKey,
    pub holders: Vec<Peer>,
}

/// For a body that takes the place of a lost one. It starts by itself, when its log says so.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReplayPlan {
    /// The CPU time that the replay may take.
    pub cpu_ns: u64,
    /// Home can do without it, so it is given up at the first sign of going another way.
    pub is_optional: bool,
    /// Its threads race, so it is likely to lose the log early, and must not use up the time of the whole for that.
    pub is_racing: bool,
    pub manner: Manner,
    /// If `None`, they come with the log.
    pub pages: Option<SealedPages>,
}

/// Each costs a try. The last goes on to the end of the log.
const MOST_STRETCHES: usize = 6;

/// What differs between the tries of one replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manner {
    /// A signal that came between two calls is given after the first, instead of at the second.
    pub signals_early: bool,
    /// How much of each `Entry::Computed` is waited for.
    pace_percent: u64,
    /// Where the pace applies, if not to the whole log: from the first entry of each pair until every thread has met the log
    /// after the second. There is one for each race that has been found, in the order of the log.
    stretches: [Option<(u64, u64)>; MOST_STRETCHES],
    /// How many of `Progress::origins` have been tried, or passed over.
    origins_tried: usize,
    /// How the try at the next higher pace had ended.
    before: Progress,
}

/// How a replay stood when it diverged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many entries it had taken.
    pub entries: u64,
    /// The entry since which some thread had run without meeting the log. No thread's lead is older than that.
    pub unchecked_since: u64,
    /// The entry at which a thread last began to compute after a wait.
    pub woken_at: Option<u64>,
    /// The entry at which its youngest thread was born. Older ones may only have waited since they last met the log.
    pub born_at: Option<u64>,
    /// The entry at which the process last got a second thread. A lead that was seen and only later shown is no older.
    pub threaded_since: Option<u64>,
    /// Its threads had run out of work sooner than the first time.
    pub was_ahead: bool,
}

impl Progress {
    pub const NONE: Self =
        Self { entries: 0, unchecked_since: 0, woken_at: None, born_at: None, threaded_since: None, was_ahead: false };

    /// Where the lead that made the difference may have begun, the latest first.
    fn origins(&self) -> [Option<u64>; 4] {
        let mut origins = [Some(self.unchecked_since), self.woken_at, self.born_at, self.threaded_since];
        origins.sort_by_key(|origin| std::cmp::Reverse(*origin));
        origins
    }
}

impl Manner {
    pub const FIRST: Self = Self {
        signals_early: false,
        pace_percent: 100,
        stretches: [None; MOST_STRETCHES],
        origins_tried: 0,
        before: Progress::NONE,
    };
    const LEAST_PACE_PERCENT: u64 = 25;

    /// For another host, which may be no faster than the one that was lost.
    pub fn at_full_pace(self) -> Self {
        Self { signals_early: self.signals_early, ..Self::FIRST }
    }

    pub fn is_slowed(&self) -> bool {
        self.pace_percent < Self::FIRST.pace_percent
    }

    /// For a replay that has got so far.
    pub fn pace_percent_at(&self, Progress { entries, unchecked_since, .. }: Progress) -> u64 {
        let is_within = self.stretches[0].is_none()
            || self.stretches.iter().flatten().any(|&(from, until)| entries >= from && unchecked_since < until);
        if is_within { self.pace_percent } else { Self::FIRST.pace_percent }
    }

    /// For the try after one that has diverged. Work that is ended by time must get as far as it had. So the pace falls only
    /// while the host shows itself too fast for it, in steps so small that they take little more than the host's lead, and
    /// only in the stretches that led to differences, unless that does not help.
    pub fn next(self, progress: Progress) -> Option<Self> {
        let Progress { entries, unchecked_since, .. } = progress;
        let (mut stretches, count) = (self.stretches, self.stretches.iter().flatten().count());
        let stretch = (unchecked_since < entries).then_some((unchecked_since, entries));
        match stretches.into_iter().flatten().last() {
            _ if !self.signals_early => Some(Self { signals_early: true, ..self }),
            None if self.is_slowed() => self.slower(progress),
            None => self.reaching_back(0, (entries, entries), progress).slower(progress),
            // A further race. If its stretch is not known, or there are too many, all the rest is slowed.
            Some((from, until)) if unchecked_since >= until && entries > until => {
                match stretch.filter(|_| count < MOST_STRETCHES) {
                    Some(stretch) => stretches[count] = Some(stretch),
                    None => stretches[count - 1] = Some((from, u64::MAX)),
                }
                Some(Self { stretches, before: progress, ..self })
            }
            // A thread may show only later what it had seen of another's lead.
            Some(last) => {
                self.slower(progress).or_else(|| self.reaching_back(count - 1, last, progress).slower(progress))
            }
        }
    }

    /// At full pace, with the stretch at `index` beginning at the next earlier origin. If none is left, it is for the whole log.
    fn reaching_back(self, index: usize, (from, until): (u64, u64), progress: Progress) -> Self {
        let mut untried = progress.origins().into_iter().zip(1..).skip(self.origins_tried);
        let earlier = untried.find_map(|(origin, tried)| Some((origin.filter(|origin| *origin < from)?, tried)));
        let Some((from, origins_tried)) = earlier else { return self.at_full_pace() };
        let mut stretches = self.stretches;
        stretches[index] = Some((from, until));
        Self { stretches, origins_tried, ..self.at_full_pace() }
    }

    fn slower(self, progress: Progress) -> Option<Self> {
        let slower = Self { pace_percent: self.pace_percent * 85 / 100, before: progress, ..self };
        // A step may leave a lead that is too short to be seen, and yet long enough to change a request.
        let may_help = progress.was_ahead || self.before.was_ahead || progress.entries > self.before.entries;
        (may_help && slower.pace_percent >= Self::LEAST_PACE_PERCENT).then_some(slower)
    }
}

impl std::fmt::Debug for ImageKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ImageKey")
    }
}

impl Digest {
    pub fn of_request(request: &Request) -> Self {
        match request {
            Request::Packet(packet) => Self::of(&packet.essence()),
            // Only the runner wants that look, and forgets to after a move.
            Request::Access(access, None | Some(Sequel::Look(_))) => Self::of(&("access", access)),
            // Which pages are resident may differ in a replay.
            Request::GoHome { reason, is_call, .. } => Self::of(&(reason, is_call)),
            _ => Self::of(request),
        }
    }

    pub fn of_bytes<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut hasher = blake3::Hasher::new();
        pieces.into_iter().for_each(|piece| _ = hasher.update(piece));
        Self::from(&hasher)
    }

    pub fn of(value: &impl Serialize) -> Self {
        Self::from(&postcard::to_io(value, blake3::Hasher::new()).expect("a hasher takes anything"))
    }

    /// For `Entry::Input`.
    pub fn key(self) -> u32 {
        u32::from_le_bytes(*self.0.first_chunk().expect("it is longer"))
    }

    fn from(hasher: &blake3::Hasher) -> Self {
        Self(*hasher.finalize().as_bytes().first_chunk().expect("it is longer"))
    }
}

impl Entry {
    /// The thread that it is about.
    pub fn thread(&self) -> Option<Pid> {
        match self {
            Self::Call { tid, .. } | Self::Input { tid, .. } => Some(*tid),
            Self::Order(order) => match **order {
                Order::Reply { tid, .. } | Order::Signals { tid, .. } => Some(tid),
                _ => None,
            },
            _ => None,
        }
    }
}

impl Value {
    /// Whether being given it changes nothing outside the thread. A replay in which nobody asks for it may then go on.
    pub fn is_only_time(&self) -> bool {
        matches!(self, Self::Nanoseconds(_) | Self::Cycles(_) | Self::Usage(_) | Self::TimedOut)
    }
}

impl Entries {
    pub fn add(&mut self, entry: &Entry) {
        self.marks += u32::from(matches!(entry, Entry::Mark));
        if let Entry::Input { value: Value::Read { file, .. }, .. } = entry
            && !self.files.contains(file)
        {
            self.files.push(*file);
        }
        append(&mut self.bytes, entry);
    }
}

impl Order {
    /// Whether it bears on what process `pid` does next, and so belongs in the log. So does the `Run` that follows a commit.
    pub fn is_logged(&self, pid: Pid) -> bool {
        match self {
            Self::Reply { .. } | Self::Signals { .. } | Self::Freeze { .. } | Self::Limits(_) | Self::Unshared(_) => {
                true
            }
            Self::Orphan => true,
            Self::End(ended) => *ended != pid,
            _ => false,
        }
    }
}

pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("a vector takes anything");
}

/// All that `append` has put there.
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> postcard::Result<Vec<T>> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let value;
        (value, bytes) = postcard::take_from_bytes(bytes)?;
        values.push(value);
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn paces(mut progress: impl FnMut(u64) -> Progress) -> Vec<u64> {
        let tries = std::iter::successors(Some(Manner::FIRST), |it| it.next(progress(it.pace_percent)));
        tries.map(|it| it.pace_percent).collect()
    }

    /// With every thread at the log.
    fn at(entries: u64, was_ahead: bool) -> Progress {
        Progress { entries, unchecked_since: entries, was_ahead, ..Progress::NONE }
    }

    fn racing(unchecked_since: u64, entries: u64) -> Progress {
        Progress { unchecked_since, ..at(entries, true) }
    }

    #[test]
    fn the_pace_of_a_replay_falls_only_while_that_may_help() {
        let all = [100, 100, 85, 72, 61, 51, 43, 36, 30, 25];
        assert_eq!(paces(|_| Progress::NONE), all[..2]);
        assert_eq!(paces(|_| at(9, false)), all[..3]);
        assert_eq!(paces(|_| at(9, true)), all);
        assert_eq!(paces(|pace| at(900 / pace, false)), all);
    }

    #[test]
    fn the_pace_falls_once_more_when_a_lead_can_no_longer_be_seen() {
        assert_eq!(paces(|pace| at(9, pace > 85)), [100, 100, 85, 72]);
    }

    #[test]
    fn work_outside_a_race_keeps_its_pace() {
        let places = [at(9, false), racing(10, 10), racing(10, 25), at(26, false)];
        let third = Manner::FIRST.next(racing(10, 20)).and_then(|it| it.next(racing(10, 20))).unwrap();
        assert_eq!(places.map(|place| third.pace_percent_at(place)), [100, 85, 85, 100]);
        let fourth = third.next(racing(30, 40)).unwrap();
        assert_eq!(places.map(|place| fourth.pace_percent_at(place)), [100, 85, 85, 100]);
        assert_eq!([racing(30, 35), at(41, false)].map(|place| fourth.pace_percent_at(place)), [85, 100]);
    }

    #[test]
    fn a_race_that_shows_only_later_is_looked_for_where_there_were_threads() {
        let late = Progress { threaded_since: Some(10), ..at(20, true) };
        let fourth = (0..3).fold(Manner::FIRST, |manner, _| manner.next(late).unwrap());
        assert_eq!([9, 15, 25].map(|entries| fourth.pace_percent_at(at(entries, false))), [100, 72, 100]);
    }

    #[test]
    fn a_stretch_that_does_not_help_reaches_back_step_by_step() {
        let late = Progress { born_at: Some(15), threaded_since: Some(10), ..racing(19, 20) };
        let tries = std::iter::successors(Some(Manner::FIRST), |it| it.next(late)).skip(2);
        let first_slowed = |it: Manner| (0..20).find(|entries| it.pace_percent_at(at(*entries, false)) < 100).unwrap();
        assert_eq!(Vec::from_iter(tries.map(first_slowed)), [[19; 8], [15; 8], [10; 8], [0; 8]].concat());
    }

    #[test]
    fn the_rest_of_a_log_with_many_races_is_slowed() {
        let races = (0..8).map(|race: u64| racing(race.max(1) * 20, race.max(1) * 20 + 10));
        let last = races.fold(Manner::FIRST, |manner, race| manner.next(race).unwrap());
        assert_eq!(
            [at(115, false), at(135, false), at(999, false)].map(|place| last.pace_percent_at(place)),
            [100, 85, 85]
        );
    }

    #[test]
    fn the_whole_log_is_slowed_if_its_last_stretch_is_not_enough() {
        let tries: Vec<_> = std::iter::successors(Some(Manner::FIRST), |it| it.next(racing(10, 20))).collect();
        let paces_before = Vec::from_iter(tries.iter().map(|it| it.pace_percent_at(at(9, false))));
        assert_eq!(paces_before, [&[100; 10][..], &[85, 72, 61, 51, 43, 36, 30, 25]].concat());
    }
}
